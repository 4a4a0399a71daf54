package quarry.core.keepers.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.Blobs;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.job.Runtimes;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.record.ListParts;
import quarry.core.keepers.seats.ReturnedEnds;
import quarry.core.keepers.seats.SeatManager;
import quarry.core.keepers.storage.Admission;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.JobListIndex;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordStore;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.members.RuntimeCensus;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Busy;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage;
import quarry.wire.ListPart;
import quarry.wire.PeerListing;
import quarry.wire.SegmentMessage;

/** Serves clients. Any peer does, and nothing that it keeps is needed by anyone. */
public final class Gateway {
  private static final int MAX_CALLS = 8_192;
  private static final int MAX_CALLS_PER_OWNER = 1_024;
  private static final int CROWD_OF_CALLS = 64;
  private static final int MAX_CHUNKS_PER_SAVE = 512;
  static final String OWN_DISK_FULL = "the disk of the peer that was asked is full";

  /** Member lists differ a little, so a witness nominates a few more than a canvass asks. */
  private static final int EXTRA_NOMINEES = 2;

  private final KeeperContext keeperContext;
  private final RecordStore store;
  private final Admission admission;
  private final SeatManager seatManager;
  private final ValueDelivery valueDelivery;
  private final RevocationReport revocationReport;
  private final ReturnedEnds returnedEnds;
  private final Map<OwnerId, Integer> callsByOwner = new HashMap<>();
  private final Lru<PeerId, Boolean> laggards = new Lru<>(KeeperContext.REACH);
  private final Map<Long, FirstCommitteeSearch> canvasses = new HashMap<>();
  private final Map<Long, ListInquiry> lists = new HashMap<>();
  private final List<SaveInquiry> posting = new ArrayList<>(0);
  private final Map<Hash, List<CommitteeQuery>> inquiries = new HashMap<>();
  private final Map<Hash, List<AccountInquiry>> accounts = new HashMap<>();

  /** Saves a polling client's gateway the search, and the keepers the sending of the record. */
  private final Lru<Hash, Chain> followed = new Lru<>(64);

  private final PartialChunks partialChunks = new PartialChunks();
  private final InputUploads inputs;
  public final KeeperSearch inputFetcher;
  private int calls;

  public Gateway(
      KeeperContext keeperContext,
      RecordStore store,
      Admission admission,
      SeatManager seatManager,
      ValueDelivery valueDelivery,
      RevocationReport revocationReport,
      ReturnedEnds returnedEnds) {
    this.keeperContext = keeperContext;
    this.store = store;
    this.admission = admission;
    this.seatManager = seatManager;
    this.valueDelivery = valueDelivery;
    this.revocationReport = revocationReport;
    this.returnedEnds = returnedEnds;
    inputFetcher = new KeeperSearch(keeperContext, this);
    inputs = new InputUploads(keeperContext, partialChunks, inputFetcher);
  }

  public void serve(Identity client, ClientRequest request, Consumer<ClientReply> reply) {
    GatewayRequest call = new GatewayRequest(keeperContext.env().clock(), reply);
    OwnerId owner = client.owner();
    if (calls >= MAX_CALLS || callsByOwner.getOrDefault(owner, 0) >= MAX_CALLS_PER_OWNER) {
      call.busy(Busy.Cause.OVERLOAD, "this peer has too many requests");
      return;
    }
    calls++;
    callsByOwner.merge(owner, 1, Integer::sum);
    call.whenAnswered(() -> {
      calls--;
      callsByOwner.merge(owner, -1, Integer::sum);
      callsByOwner.remove(owner, 0);
    });
    try {
      Malformed.unless(keeperContext.env().trust().admits(client), "your membership has ended");
      switch (request.getKindCase()) {
        case RESERVE -> reserve(client, request.getReserve(), call);
        case NOMINATE -> nominate(request.getNominate(), call);
        case SAVE -> save(client, request.getSave(), call);
        case FIND -> find(request.getFind(), call);
        case LIST_JOBS -> listJobs(client, request.getListJobs(), call);
        case LIST_PEERS -> listPeers(client, request.getListPeers(), call);
        case GET_PART -> valueDelivery.serve(request.getGetPart(), call);
        case GET_INPUT -> inputs.serve(request.getGetInput(), call);
        case GET_CHUNK -> getChunk(request.getGetChunk(), call);
        case GET_ARREARS -> revocationReport.serve(request.getGetArrears(), call);
        case HAND_BACK -> {
          returnedEnds.take(request.getHandBack());
          call.answer(ClientReply.newBuilder());
        }
        case LIST_LIES, LIST_RIVALS, GLANCE, PUBLISH, GET_USAGE, GET_RENEWALS, KIND_NOT_SET ->
            throw new Malformed("this peer does not know that kind of request");
      }
    } catch (Malformed e) {
      call.answer(ClientReply.newBuilder().setRefused(String.valueOf(e.getMessage())));
    }
  }

  public void receive(Identity from, KeepersMessage.Willing willing) {
    laggards.remove(from.peer());
    FirstCommitteeSearch canvass = canvasses.get(willing.getCall());
    if (canvass != null) {
      canvass.receive(from, willing);
    }
  }

  public void receive(PeerId from, KeepersMessage.Tell tell) {
    List.copyOf(accounts.getOrDefault(Hash.from(tell.getJobId()), List.of()))
        .forEach(inquiry -> inquiry.receive(from, tell));
    for (CommitteeQuery inquiry :
        List.copyOf(inquiries.getOrDefault(Hash.from(tell.getJobId()), List.of()))) {
      inquiry.receive(from, tell);
    }
  }

  public void receive(PeerId from, KeepersMessage.ListTell tell) {
    ListInquiry list = lists.get(tell.getCall());
    if (list != null) {
      list.receive(from, tell);
    }
  }

  public void receive(PeerId from, SegmentMessage message) {
    inputs.receive(from, message);
  }

  public void listed(PeerId holder, Hash id) {
    for (SaveInquiry save : List.copyOf(posting)) {
      if (save.id.equals(id)) {
        save.listed(holder);
      }
    }
  }

  private void reserve(Identity client, ClientRequest.Reserve request, GatewayRequest call) {
    Malformed.unless(client.maySubmit(), "this member may not submit jobs");
    FaultTolerance faultTolerance = shapeOf(request);
    // A small lab's committees do not grow with f, so they do not show that a job can be certified.
    int signers = request.getCollusion() + 1;
    if (signers > faultTolerance.size()
        && keeperContext.closest(request.getPlace(), signers).size() < signers) {
      call.busy(
          Busy.Cause.TOO_FEW_PEERS,
          "at collusion %d a result needs %d different members, and fewer can be reached"
              .formatted(request.getCollusion(), signers));
      return;
    }
    if (!admitsUpload(client.owner(), request.getInputBytes(), call)) {
      return;
    }
    String shortage = shortageOfRuntime(request);
    if (!shortage.isEmpty()) {
      call.busy(Busy.Cause.TOO_FEW_PEERS, shortage);
      return;
    }
    long number = keeperContext.env().random().nextLong();
    FirstCommitteeSearch canvass =
        new FirstCommitteeSearch(
            keeperContext, call, number, client.owner(), request, faultTolerance, laggards);
    canvasses.put(number, canvass);
    call.whenAnswered(() -> canvasses.remove(number));
    // The job's code passes through this peer's disk. The canvass waits for disks too.
    admission.testDisk(writable -> {
      if (!writable) {
        call.busy(Busy.Cause.DISK_FULL, OWN_DISK_FULL);
      }
    });
    canvass.begin();
  }

  private void nominate(ClientRequest.Reserve request, GatewayRequest call) {
    int size = shapeOf(request).size();
    List<Member> closest =
        keeperContext.closest(
            request.getPlace(), size + FirstCommitteeSearch.SPARES + EXTRA_NOMINEES);
    if (closest.size() < size) {
      call.busy(Busy.Cause.TOO_FEW_PEERS, "this peer knows too few others");
      return;
    }
    ClientReply.Nominees.Builder nominees =
        ClientReply.Nominees.newBuilder().setCharter(keeperContext.env().trust().charter());
    // To name nobody is to object, so a lying proposer cannot start a job among its friends.
    if (shortageOfRuntime(request).isEmpty()) {
      closest.forEach(member -> nominees.addOwnerKeys(member.owner().bytes()));
    }
    call.answer(ClientReply.newBuilder().setNominees(nominees));
  }

  /** Empty if enough members have it. Throws {@link Malformed} if no job may use it. */
  private String shortageOfRuntime(ClientRequest.Reserve request) {
    String runtime = request.getRuntime();
    if (runtime.isEmpty()) {
      return "";
    }
    Runtimes.checkName(runtime);
    Malformed.unless(
        !Runtimes.isRetired(runtime, keeperContext.env().trust().inForce()),
        "the operator has retired the runtime " + runtime + "; install the latest release");
    RuntimeCensus census =
        RuntimeCensus.take(keeperContext.env(), keeperContext.members(), runtime);
    int needed = census.neededToStart(request.getCollusion(), keeperContext.charter().getPanel());
    return census.having() >= needed
        ? ""
        : "only %d of %d members have this job's runtime, %s, and it takes %d; see `quarry peers`"
            .formatted(census.having(), census.people(), runtime, needed);
  }

  private FaultTolerance shapeOf(ClientRequest.Reserve request) {
    Job.checkCollusion(request.getCollusion());
    return FaultTolerance.of(keeperContext.charter(), request.getCollusion());
  }

  private void save(Identity client, ClientRequest.Save request, GatewayRequest call) {
    Chain chain = Chain.verify(request.getRecord(), keeperContext.signatures());
    Malformed.unless(chain.job().owner().equals(client.owner()), "only its owner can submit a job");
    Malformed.unless(
        request.getChunksCount() + request.getInputChunksCount() <= MAX_CHUNKS_PER_SAVE,
        "too many chunks at once");
    ClientRequest.Save.Builder whole = request.toBuilder();
    if (request.hasPiece()) {
      ByteString hash = request.getPiece().getChunkHash();
      for (ByteString chunk : partialChunks.add(chain.id(), request.getPiece())) {
        if (chain.job().inputBytes() == 0
            || !keeperContext.blobs().missing(chain.job()).isEmpty()) {
          whole.addChunks(chunk);
        } else {
          whole.addInputChunksBuilder().setHash(hash).setData(chunk);
        }
      }
    }
    store(chain, whole.getChunksList(), call, () -> placeInputs(chain, whole.build(), call));
  }

  private void placeInputs(Chain chain, ClientRequest.Save request, GatewayRequest call) {
    Entry entry = store.find(chain.id());
    if (chain.job().inputBytes() == 0 || chain.rank() > 1 || (entry != null && entry.rank > 1)) {
      askKeepers(chain, call);
    } else if (inputs.has(chain.id())
        || admitsUpload(chain.job().owner(), chain.job().inputBytes(), call)) {
      inputs.save(
          chain,
          request.getInputChunksList(),
          request.getRelatedJobsList(),
          call,
          () -> askKeepers(chain, call));
    }
  }

  private void askKeepers(Chain chain, GatewayRequest call) {
    partialChunks.forget(chain.id());
    SaveInquiry saving = new SaveInquiry(keeperContext, call, chain, posting);
    register(saving);
    saving.begin();
  }

  /** Stores chunks of the code, and then asks for the rest or goes on. */
  private void store(Chain chain, List<ByteString> chunks, GatewayRequest call, Runnable stored) {
    List<Hash> missing = keeperContext.blobs().missing(chain.job());
    if (missing.isEmpty()) {
      stored.run();
    } else if (chunks.isEmpty()) {
      ClientReply.Missing.Builder reply = ClientReply.Missing.newBuilder();
      missing.forEach(hash -> reply.addChunkHashes(hash.bytes()));
      reply.setHeldBytes(partialChunks.held(chain.id(), reply.getChunkHashes(0)).size());
      call.answer(ClientReply.newBuilder().setMissing(reply));
    } else {
      int[] writing = {chunks.size()};
      for (ByteString chunk : chunks) {
        keeperContext
            .blobs()
            .accept(
                chain.job(),
                chunk,
                result -> {
                  if (result != Blobs.Result.STORED) {
                    call.busy(Busy.Cause.DISK_FULL, OWN_DISK_FULL);
                  } else if (--writing[0] == 0 && !call.isAnswered()) {
                    store(chain, List.of(), call, stored);
                  }
                });
      }
    }
  }

  private void find(ClientRequest.Find request, GatewayRequest call) {
    Hash id = Hash.from(request.getJobId());
    if (request.getForProfile()) {
      find(
          request.toBuilder().clearForProfile().build(),
          new GatewayRequest(keeperContext.env().clock(), reply -> settleAccount(id, reply, call)));
      return;
    }
    Entry entry = store.find(id);
    if (entry != null && entry.hasEnded()) {
      ClientReply.Found.Builder found =
          ClientReply.Found.newBuilder().setRecord(store.record(entry));
      call.answer(ClientReply.newBuilder().setFound(found));
      return;
    }
    FindInquiry inquiry =
        new FindInquiry(
            keeperContext,
            valueDelivery,
            call,
            request,
            entry != null ? entry.chain : followed.get(id));
    register(inquiry);
    inquiry.begin(calls > CROWD_OF_CALLS);
  }

  private void settleAccount(Hash id, ClientReply reply, GatewayRequest call) {
    JobRecord record = reply.getFound().getRecord();
    if (!record.hasEnd()) {
      call.answer(reply.toBuilder());
      return;
    }
    AccountInquiry inquiry = new AccountInquiry(keeperContext, call, record);
    List<AccountInquiry> ofJob = accounts.computeIfAbsent(id, _ -> new ArrayList<>());
    ofJob.add(inquiry);
    call.whenAnswered(() -> {
      ofJob.remove(inquiry);
      accounts.remove(id, List.of());
    });
    inquiry.begin(id);
  }

  private void register(CommitteeQuery inquiry) {
    List<CommitteeQuery> ofJob = inquiries.computeIfAbsent(inquiry.id, _ -> new ArrayList<>());
    ofJob.add(inquiry);
    inquiry.call.whenAnswered(() -> {
      ofJob.remove(inquiry);
      inquiries.remove(inquiry.id, List.of());
      followed.remove(inquiry.id);
      if (inquiry.chain != null && !inquiry.chain.hasEnded() && !inquiry.serving.isEmpty()) {
        followed.put(inquiry.id, inquiry.chain);
      }
    });
  }

  private void listJobs(Identity client, ListPart asked, GatewayRequest call) {
    OwnerId researcher =
        client.earlierKeys().stream()
            .filter(it -> it.bytes().equals(asked.getEarlierKey()))
            .findFirst()
            .orElse(client.owner());
    ListPart part = asked.toBuilder().clearEarlierKey().build();
    ListParts.requireSplits(part.getSplits());
    Malformed.unless(
        part.getSerializedSize() <= JobListIndex.MAX_LISTING_BYTES, "a name is too long");
    long number = keeperContext.env().random().nextLong();
    ListInquiry list = new ListInquiry(keeperContext, call, number, researcher, part);
    lists.put(number, list);
    call.whenAnswered(() -> lists.remove(number));
    list.begin();
  }

  private void listPeers(Identity client, ClientRequest.ListPeers request, GatewayRequest call) {
    Members members = keeperContext.members();
    if (request.hasFrom()) {
      members.unlisted(request.getFrom(), page -> listPeers(client, page, call));
    } else {
      OptionalLong next = members.mayOmitPeers() ? OptionalLong.of(0) : OptionalLong.empty();
      listPeers(client, new Members.Page(members.all(), next), call);
    }
  }

  private void listPeers(Identity client, Members.@Nullable Page page, GatewayRequest call) {
    if (page == null) {
      call.busy(Busy.Cause.OVERLOAD, "too many lists of peers are being made");
      return;
    }
    ClientReply.Peers.Builder peers = ClientReply.Peers.newBuilder();
    page.next().ifPresent(peers::setNext);
    for (Member member : page.members()) {
      peers.addListings(
          PeerListing.newBuilder()
              .setPeerKey(member.peer().bytes())
              .setOwnerName(member.identity().ownerName())
              .setCampus(member.identity().campus())
              .setAddress(member.presence().address())
              .setSteady(member.presence().steady())
              .setProtocol(member.abilities().protocol())
              .addAllRuntimes(member.abilities().runtimes())
              .setRelease(member.abilities().release())
              .setAlwaysOn(member.isAlwaysOn())
              .setShunned(keeperContext.env().trust().shuns(member.owner(), client.person())));
    }
    call.answer(ClientReply.newBuilder().setPeers(peers));
  }

  private void getChunk(ClientRequest.GetChunk request, GatewayRequest call) {
    Job job = Job.verify(request.getSubmission(), keeperContext.signatures());
    Hash hash = Hash.from(request.getHash());
    answerWithChunk(job, hash, call, () -> fetchChunk(job, hash, call));
  }

  private void fetchChunk(Job job, Hash hash, GatewayRequest call) {
    call.after(
        CommitteeQuery.LONGEST_MS, () -> call.busy(Busy.Cause.OVERLOAD, "the data is on its way"));
    List<PeerId> sources =
        KeeperContext.peers(keeperContext.closest(job.id().a(), KeeperContext.REACH));
    keeperContext
        .blobs()
        .fetch(
            job,
            Blobs.Use.KEEPING,
            sources,
            _ -> {
              answerWithChunk(
                  job,
                  hash,
                  call,
                  () -> call.busy(Busy.Cause.TOO_FEW_PEERS, "no peer has the job's data"));
              seatManager.releaseBlobs(job);
            });
  }

  private void answerWithChunk(Job job, Hash hash, GatewayRequest call, Runnable otherwise) {
    keeperContext
        .blobs()
        .read(
            job,
            hash,
            chunk -> {
              if (chunk == null) {
                otherwise.run();
              } else {
                call.answer(ClientReply.newBuilder().setChunk(chunk));
              }
            });
  }

  /** Answers "busy" unless this peer can be the gateway of such inputs. */
  private boolean admitsUpload(OwnerId researcher, long inputBytes, GatewayRequest call) {
    boolean admits = admission.affordsToPassOn(researcher, inputBytes);
    if (!admits) {
      call.busy(
          Busy.Cause.DISK_FULL,
          "the job's inputs would use up the traffic_mb_per_day of the peer that was asked");
    }
    return admits;
  }
}
