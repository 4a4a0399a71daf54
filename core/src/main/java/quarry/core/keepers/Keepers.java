package quarry.core.keepers;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.BlobStore;
import quarry.core.cores.InputFetcher;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.keepers.consensus.CommitteeSeat;
import quarry.core.keepers.depots.Depots;
import quarry.core.keepers.gateway.CommitteeQuery;
import quarry.core.keepers.gateway.EndProbes;
import quarry.core.keepers.gateway.Gateway;
import quarry.core.keepers.gateway.RevocationReport;
import quarry.core.keepers.gateway.ValueDelivery;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.seats.AntiEntropy;
import quarry.core.keepers.seats.AwaitedEnds;
import quarry.core.keepers.seats.Departure;
import quarry.core.keepers.seats.EndFollowers;
import quarry.core.keepers.seats.EndWatch;
import quarry.core.keepers.seats.GatewayReplies;
import quarry.core.keepers.seats.LastHour;
import quarry.core.keepers.seats.LeaveHandOver;
import quarry.core.keepers.seats.ReplicaRepair;
import quarry.core.keepers.seats.ReturnedEnds;
import quarry.core.keepers.seats.SeatAcceptance;
import quarry.core.keepers.seats.SeatManager;
import quarry.core.keepers.storage.Admission;
import quarry.core.keepers.storage.DiskHealth;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.InputShares;
import quarry.core.keepers.storage.JobListIndex;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.KeeperLimits;
import quarry.core.keepers.storage.RecordStore;
import quarry.core.keepers.storage.SeatTokens;
import quarry.core.keepers.storage.Undecided;
import quarry.core.keepers.storage.ValuePins;
import quarry.core.kernel.Env;
import quarry.core.kernel.RepeatBudget;
import quarry.core.mail.KeeperMail;
import quarry.core.members.Members;
import quarry.core.payloads.PayloadStore;
import quarry.core.work.KeeperRecords;
import quarry.core.work.OutcomeGate;
import quarry.core.work.Roots;
import quarry.model.Hash;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage;
import quarry.wire.Motion;
import quarry.wire.Progress;
import quarry.wire.SegmentMessage;
import quarry.wire.Stand;

/** Saves jobs, decides their ends, keeps the results, and serves clients. */
public final class Keepers implements KeeperRecords {
  /** How long a gateway waits for receipts before it answers with those that it has. */
  public static final long SAVE_ANSWER_MS = CommitteeQuery.LIMIT_MS;

  /** The event of a {@link #leave} that stopped waiting for heirs. */
  public static final String NOT_HANDED_OVER = Departure.NOT_HANDED_OVER;

  /** The gauge that is 1 while this peer cannot write, and so gives its seats up. */
  public static final String DISK_FAILING = DiskHealth.DISK_FAILING;

  /** The table that has a row for each job or result that a peer keeps. */
  public static final String KEPT_TABLE = RecordStore.NOTES;

  private static final long JOINING_MS = 3_000;

  /** On a larger grid, a greeting is not worth the dials, and gossip alone tells of a restart. */
  private static final int MAX_GREETED = 64;

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final JobListIndex jobListIndex;
  private final ValuePins valuePins;
  private final InputShares inputs;
  private final Admission admission;
  private final SeatManager seatManager;
  private final SeatAcceptance seatAcceptance;
  private final GatewayReplies gatewayReplies;
  private final AntiEntropy antiEntropy;
  private final ReplicaRepair replicaRepair;
  private final ValueDelivery valueDelivery;
  private final RevocationReport revocationReport;
  private final Gateway gateway;
  private final EndProbes endProbes;
  private final Depots depots;
  private final AwaitedEnds awaitedEnds;
  private final EndFollowers endFollowers;
  private final LastHour lastHour;

  /** It has been told to {@link #leave} or to {@link #bequeath}, and not yet to stay. */
  private boolean isDeparting;

  /** Who waits for the bequest that is under way. */
  private @Nullable IntConsumer testator;

  /** Whether a bequest has found that nothing needs this disk. */
  private boolean isReleased;

  public Keepers(
      Env env,
      Members members,
      BlobStore blobs,
      PayloadStore payloads,
      Roots roots,
      OutcomeGate gate,
      KeeperLimits keeperLimits) {
    keeperContext =
        new KeeperContext(env, new DiskHealth(env), members, blobs, payloads, roots, gate);
    SeatTokens tokens = new SeatTokens(keeperContext);
    recordStore = new RecordStore(keeperContext, tokens);
    payloads.countAsSpare(job -> recordStore.rank(job) == Chain.ENDED);
    jobListIndex = new JobListIndex(keeperContext, recordStore.ages);
    valuePins = new ValuePins(keeperContext, recordStore);
    inputs = new InputShares(keeperContext, recordStore, valuePins);
    admission = new Admission(keeperContext, recordStore, valuePins, inputs, tokens, keeperLimits);
    Undecided undecided = new Undecided(keeperContext, recordStore, valuePins);
    awaitedEnds = new AwaitedEnds(keeperContext, recordStore, new ForWatches());
    lastHour = new LastHour(keeperContext);
    endFollowers = new EndFollowers(keeperContext, recordStore);
    seatManager =
        new SeatManager(
            keeperContext,
            recordStore,
            valuePins,
            inputs,
            undecided,
            awaitedEnds,
            tokens,
            admission,
            this::changed);
    seatAcceptance =
        new SeatAcceptance(
            keeperContext, recordStore, valuePins, inputs, tokens, admission, seatManager);
    gatewayReplies = new GatewayReplies(keeperContext, recordStore, undecided, seatManager);
    endProbes = new EndProbes(keeperContext);
    valueDelivery = new ValueDelivery(keeperContext, valuePins);
    antiEntropy =
        new AntiEntropy(
            keeperContext,
            recordStore,
            jobListIndex,
            admission,
            seatManager,
            this::listed,
            this::declined);
    replicaRepair = new ReplicaRepair(keeperContext, recordStore, tokens, seatManager, antiEntropy);
    revocationReport = new RevocationReport(keeperContext, seatManager, replicaRepair);
    gateway =
        new Gateway(
            keeperContext,
            recordStore,
            admission,
            seatManager,
            valueDelivery,
            revocationReport,
            new ReturnedEnds(keeperContext, recordStore, valuePins, seatManager));
    depots = new Depots(keeperContext, gateway.inputFetcher, endProbes);
  }

  /** For the steps of each job. */
  public Function<Job, InputFetcher> inputFetcher() {
    return depots::fetcherFor;
  }

  @Override
  public void readCoresFrom(ToIntFunction<OwnerId> census) {
    depots.readCoresFrom(census);
  }

  public void start() {
    seatManager.start();
    replicaRepair.start();
    keeperContext.env().clock().after(JOINING_MS, this::greet);
  }

  /** After the start. The listener hears each time that {@link #isLeaving} may have changed so. */
  public void watchExpiry(Runnable changed) {
    lastHour.watch(() -> {
      setLeaving(isDeparting, admission.isLeavingForGood());
      changed.run();
    });
  }

  /** Whether it is handing its seats over, for whatever reason. */
  public boolean isLeaving() {
    return admission.isLeaving();
  }

  public void readSpareTrafficFrom(LongSupplier bytes) {
    inputs.readSpareTrafficFrom(bytes);
    depots.readSpareTrafficFrom(bytes);
  }

  public void receive(Identity from, KeepersMessage message) {
    PeerId peer = from.peer();
    switch (message.getKindCase()) {
      case PROBE -> admission.receive(from, message.getProbe());
      case WILLING -> gateway.receive(from, message.getWilling());
      case ASK -> receive(peer, message.getAsk());
      case TELL -> {
        gateway.receive(peer, message.getTell());
        endProbes.receive(peer, message.getTell());
      }
      case LIST_ASK -> list(peer, message.getListAsk());
      case LIST_TELL -> gateway.receive(peer, message.getListTell());
      case ARREARS_ASK -> revocationReport.receive(peer, message.getArrearsAsk());
      case ARREARS_TELL -> revocationReport.receive(peer, message.getArrearsTell());
      case SEGMENT -> receive(peer, message.getSegment());
      case RANGE -> gateway.inputFetcher.ranges.receive(from, message.getRange());
      case DEPOT -> depots.receive(from, message.getDepot());
      case STAND -> receive(from, message.getStand());
      case PROPOSAL -> {
        CommitteeSeat tenure =
            tenure(message.getProposal().getJobId(), message.getProposal().getEpoch());
        if (tenure != null) {
          tenure.receive(from, message.getProposal());
        } else {
          seatManager.strandedOutcomes.receive(peer, message.getProposal());
        }
      }
      case INVITE -> seatAcceptance.receive(peer, message.getInvite());
      case ACCEPTANCE -> {
        KeepersMessage.Acceptance acceptance = message.getAcceptance();
        CommitteeSeat tenure = tenure(acceptance.getJobId(), acceptance.getEpoch() - 1);
        if (tenure != null) {
          tenure.receive(from, acceptance);
        }
      }
      case REGRET -> {
        CommitteeSeat tenure =
            tenure(message.getRegret().getJobId(), message.getRegret().getEpoch());
        if (tenure != null) {
          tenure.receive(peer, message.getRegret());
        }
      }
      case INVENTORY -> antiEntropy.receive(peer, message.getInventory());
      case COPY -> antiEntropy.receive(peer, message.getCopy());
      case DROP_FILES ->
          seatManager.dropFiles(
              Hash.from(message.getDropFiles().getJobId()), message.getDropFiles().getWord(), peer);
      case LISTING -> antiEntropy.receive(peer, message.getListing());
      case VALUE_SOUGHT -> valueDelivery.sought(peer, Hash.from(message.getValueSought()));
      case VALUE_HELD -> valueDelivery.held(peer, Hash.from(message.getValueHeld()));
      case FOLLOW -> endFollowers.receive(peer, message.getFollow());
      case MOVED_ON -> awaitedEnds.movedOn(peer, Hash.from(message.getMovedOn()));
      case VALUE_PARTS -> valueDelivery.receive(from, message.getValueParts());
      case KIND_NOT_SET -> keeperContext.env().monitor().count("keepers_messages_unknown", 1);
    }
  }

  /** The callback runs exactly once, within 15 seconds, and maybe inside this call. */
  public void serve(Identity client, ClientRequest request, Consumer<ClientReply> reply) {
    gateway.serve(client, request, reply);
  }

  /** Runs the action if the job turns out to have ended. A keeper of it then knows that too. */
  @Override
  public void ifEnded(Job job, Consumer<Motion> action) {
    if (keeperContext.members().mayOmitPeers() && !seatManager.isRunning(job.id())) {
      depots.ifEnded(job, ended -> action.accept(ended.record().getEnd().getMotion()));
    } else {
      findEnd(job.id(), action);
    }
  }

  @Override
  public void findKeepers(Hash id, Consumer<List<PeerId>> done) {
    Consumer<List<PeerId>> later =
        it -> keeperContext.env().clock().after(0, () -> done.accept(it));
    CommitteeSeat seat = seatManager.tenure(id);
    if (seat != null) {
      later.accept(seat.chain().committee().seatedPeers());
      return;
    }
    find(
        id,
        record ->
            later.accept(
                record.hasSubmission()
                    ? Chain.verify(record, keeperContext.signatures()).committee().seatedPeers()
                    : List.of()));
  }

  @Override
  public KeeperMail.Bench benchOf(Job job, int alwaysOnKeepers) {
    FaultTolerance plain = FaultTolerance.of(keeperContext.charter(), job.collusion());
    // With fewer of them in reach, a widened committee has no quorum to spare.
    FaultTolerance shape = alwaysOnKeepers > plain.widened().quorum() ? plain.widened() : plain;
    return new KeeperMail.Bench(shape.size(), shape.quorum());
  }

  @Override
  public boolean holdsEndOf(Hash id) {
    return recordStore.rank(id) == Chain.ENDED;
  }

  /** The listener hears of each end that this peer comes to hold. */
  public void onEnd(Consumer<Chain> listener) {
    seatManager.onEnd(listener);
  }

  @Override
  public @Nullable JobRecord recordOf(Hash id) {
    CommitteeSeat seat = seatManager.tenure(id);
    return seat == null ? null : seat.chain().record();
  }

  @Override
  public List<PeerId> keepersIn(JobRecord record, Hash id) {
    Chain chain = Chain.verify(record, keeperContext.env().trust().signatures());
    return chain.id().equals(id) && !chain.hasEnded() ? chain.committee().peers() : List.of();
  }

  private void find(Hash id, Consumer<JobRecord> done) {
    var find = ClientRequest.Find.newBuilder().setJobId(id.bytes());
    serve(
        keeperContext.env().self(),
        ClientRequest.newBuilder().setFind(find).build(),
        reply -> done.accept(reply.getFound().getRecord()));
  }

  private void findEnd(Hash id, Consumer<Motion> action) {
    find(
        id,
        record -> {
          if (record.hasEnd()) {
            if (seatManager.isRunning(id)) {
              seatManager.learn(record, keeperContext.self(), keeperContext.wallMs());
            }
            keeperContext.env().clock().after(0, () -> action.accept(record.getEnd().getMotion()));
          }
        });
  }

  public void unreachable(PeerId peer) {
    seatManager.fellows.doubt(peer);
    valueDelivery.unreachable(peer);
  }

  /**
   * Has its seats handed over. Calls back when they are, or after 3 to 15 seconds, by their size.
   */
  public void leave(Runnable done) {
    setLeaving(true, admission.isLeavingForGood());
    new Departure(keeperContext, recordStore, seatManager, antiEntropy, _ -> done.run()).poll();
  }

  /**
   * As {@link #leave}, and also passes its results on, for as long as that gets anywhere. Calls
   * back with the number of jobs that still need this disk. A call that comes meanwhile starts
   * nothing, and gets the answer in place of the first.
   */
  public void bequeath(IntConsumer done) {
    boolean isUnderWay = testator != null;
    testator = done;
    if (!isUnderWay) {
      setLeaving(true, true);
      seatManager.tenures().forEach(CommitteeSeat::callRoll);
      LeaveHandOver bequest =
          new LeaveHandOver(
              keeperContext, recordStore, valuePins, seatManager, antiEntropy, this::bequeathed);
      new Departure(keeperContext, recordStore, seatManager, antiEntropy, bequest::begin).poll();
    }
  }

  private void bequeathed(int left) {
    IntConsumer done = requireNonNull(testator);
    testator = null;
    isReleased |= left == 0;
    done.accept(left);
  }

  /**
   * Takes seats again after {@link #leave}, and keeps those that it still has. Others then count on
   * its copies, so this does nothing while its disk may yet be erased. Says whether it stays.
   */
  public boolean stay() {
    boolean stays = testator == null && !isReleased;
    if (stays) {
      setLeaving(false, false);
    }
    return stays;
  }

  private void setLeaving(boolean departs, boolean forGood) {
    isDeparting = departs;
    boolean leaving = departs || lastHour.stance() != LastHour.Stance.STAYS;
    admission.setFillsCommittees(!departs && lastHour.stance() == LastHour.Stance.YIELDS);
    admission.setLeaving(leaving, forGood);
    seatManager.tenures().forEach(tenure -> tenure.setLeaving(leaving, admission.challenge()));
  }

  public int seatCount() {
    return seatManager.seatCount();
  }

  public boolean hasSeats() {
    return seatManager.hasSeats();
  }

  @Override
  public int spareRepeats() {
    return seatManager.hasSeats() ? seatManager.budget.left() : RepeatBudget.MOST;
  }

  /** The running jobs in whose committees this peer sits. */
  public List<Chain> seats() {
    return seatManager.tenures().stream().map(CommitteeSeat::chain).toList();
  }

  public Progress progress(Hash id) {
    return seatManager.progress(id);
  }

  private void changed(Hash id) {
    awaitedEnds.changed(id);
    endFollowers.changed(id);
    gatewayReplies.changed(id);
    replicaRepair.changed(id);
  }

  /** Has the others offer their records again, in case this peer's disk is old or empty. */
  private void greet() {
    if (keeperContext.members().size() <= MAX_GREETED) {
      KeeperContext.peers(keeperContext.members().sample(MAX_GREETED, _ -> true))
          .forEach(antiEntropy::greet);
    }
  }

  private void listed(PeerId holder, Hash id) {
    gateway.listed(holder, id);
  }

  private void declined(Hash id) {
    replicaRepair.declined(id);
  }

  private void list(PeerId from, KeepersMessage.ListAsk ask) {
    keeperContext.send(
        from,
        KeepersMessage.newBuilder()
            .setListTell(
                jobListIndex
                    .list(OwnerId.from(ask.getOwnerKey()), ask.getPart())
                    .setCall(ask.getCall())));
  }

  /** A gateway asks again and again while a job is being saved. */
  private void receive(PeerId from, KeepersMessage.Ask ask) {
    gatewayReplies.receive(from, ask);
    Hash id = Hash.from(ask.getJobId());
    inputs.uploadLoad.lacksCode(id, keeperContext.blobs().missingBytes(id));
  }

  private void receive(PeerId from, SegmentMessage message) {
    switch (message.getKindCase()) {
      case ASK -> inputs.answerAsk(from, message);
      case OFFER -> inputs.takeOffer(from, message, seatManager::awaitsFirstSave);
      case HAVE, ANSWER -> gateway.receive(from, message);
      case KIND_NOT_SET -> keeperContext.env().monitor().count("keepers_messages_unknown", 1);
    }
  }

  private void receive(Identity from, Stand stand) {
    Hash id = Hash.from(stand.getJobId());
    Entry entry = recordStore.find(id);
    CommitteeSeat tenure = tenure(stand.getJobId(), stand.getEpoch());
    int rank = stand.getEpoch() + 1;
    if (tenure != null) {
      tenure.receive(from, stand);
    } else if (!stand.getPleaseReply()) {
      // Else the tail of a decided round. A keeper that has missed the decision asks again.
      if (stand.equals(CommitteeSeat.greeting(id))) {
        seatManager.greeted(id, from.peer());
      }
    } else if (entry == null && seatManager.hasDropped(id, rank)) {
      // One rank more, as the asker may have promised itself to the next committee.
      excuse(
          from.peer(),
          stand,
          Stand.newBuilder()
              .setStatus(Stand.Status.ABANDONED)
              .setSuperseded(recordStore.isSuperseded(id, rank + 1)));
    } else if (entry == null || entry.rank != rank) {
      antiEntropy.compare(from.peer(), id, rank);
    } else if (seatManager.isSaving(entry)) {
      excuse(from.peer(), stand, Stand.newBuilder().setStatus(Stand.Status.SAVING));
    }
  }

  private void excuse(PeerId to, Stand asked, Stand.Builder excuse) {
    excuse.setJobId(asked.getJobId()).setEpoch(asked.getEpoch());
    keeperContext.send(to, KeepersMessage.newBuilder().setStand(excuse));
  }

  private @Nullable CommitteeSeat tenure(ByteString jobId, int epoch) {
    CommitteeSeat tenure = seatManager.tenure(Hash.from(jobId));
    return tenure != null && tenure.chain().epoch() == epoch ? tenure : null;
  }

  private final class ForWatches implements EndWatch.Grid {
    @Override
    public void find(ClientRequest request, Consumer<ClientReply> reply) {
      serve(keeperContext.env().self(), request, reply);
    }

    @Override
    public void learn(JobRecord record, long endedMs) {
      seatManager.learn(record, keeperContext.self(), endedMs);
    }

    @Override
    public void spread(Hash id) {
      replicaRepair.changed(id);
    }
  }
}
