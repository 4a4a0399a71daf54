package quarry.core.keepers;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.BlobStore;
import quarry.core.cores.InputFetcher;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.core.payloads.PayloadStore;
import quarry.core.work.Roots;
import quarry.model.Hash;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage;
import quarry.wire.Motion;
import quarry.wire.SegmentMessage;
import quarry.wire.Stand;

/** Saves jobs, decides their ends, keeps the results, and serves clients. */
public final class Keepers {
  /** How long a gateway waits for receipts before it answers with those that it has. */
  public static final long SAVE_ANSWER_MS = Inquiry.LIMIT_MS;

  /** The event of a {@link #leave} that stopped waiting for heirs. */
  public static final String NOT_HANDED_OVER = "keepers_not_handed_over";

  /** The gauge that is 1 while this peer cannot write, and so gives its seats up. */
  public static final String DISK_FAILING = "keepers_disk_failing";

  /** The table that has a row for each job or result that a peer keeps. */
  public static final String KEPT_TABLE = Store.NOTES;

  private static final long JOINING_MS = 3_000;

  /** On a larger grid, a greeting is not worth the dials, and gossip alone tells of a restart. */
  private static final int MAX_GREETED = 64;

  private final Context context;
  private final Store store;
  private final Index index;
  private final Vault vault;
  private final InputShares inputs;
  private final Door door;
  private final Custody custody;
  private final Heir heir;
  private final Desk desk;
  private final Exchange exchange;
  private final Repair repair;
  private final Courier courier;
  private final Bailiff bailiff;
  private final Gateway gateway;
  private final EndProbes endProbes;

  /** Who waits for the bequest that is under way. */
  private @Nullable IntConsumer testator;

  /** Whether a bequest has found that nothing needs this disk. */
  private boolean isReleased;

  public Keepers(Env env, Members members, BlobStore blobs, PayloadStore payloads, Roots roots) {
    this(env, members, blobs, payloads, roots, Limits.DEFAULT);
  }

  public Keepers(
      Env env,
      Members members,
      BlobStore blobs,
      PayloadStore payloads,
      Roots roots,
      Limits limits) {
    context = new Context(env, new DiskHealth(env), members, blobs, payloads, roots);
    Tokens tokens = new Tokens(context);
    store = new Store(context, tokens);
    index = new Index(context);
    vault = new Vault(context, store);
    inputs = new InputShares(context, store, vault);
    door = new Door(context, store, vault, inputs, tokens, limits);
    Undecided undecided = new Undecided(context, store, vault);
    custody = new Custody(context, store, vault, inputs, undecided, tokens, door, this::changed);
    heir = new Heir(context, store, vault, inputs, tokens, door, custody);
    desk = new Desk(context, store, undecided, custody);
    endProbes = new EndProbes(context);
    courier = new Courier(context, vault);
    exchange = new Exchange(context, store, index, door, custody, this::listed, this::declined);
    repair = new Repair(context, store, tokens, custody, exchange);
    bailiff = new Bailiff(context, custody, repair);
    gateway =
        new Gateway(
            context,
            store,
            door,
            custody,
            courier,
            bailiff,
            new ReturnedEnds(context, store, vault, custody));
  }

  public InputFetcher inputFetcher() {
    return gateway.inputFetcher;
  }

  public void start() {
    custody.start();
    repair.start();
    context.env().clock().after(JOINING_MS, this::greet);
  }

  /** How much this machine may still send and receive today. */
  public void setSpareTrafficBytes(long bytes) {
    inputs.setSpareTrafficBytes(bytes);
  }

  public void receive(Identity from, KeepersMessage message) {
    PeerId peer = from.peer();
    switch (message.getKindCase()) {
      case PROBE -> door.receive(peer, message.getProbe());
      case WILLING -> gateway.receive(from, message.getWilling());
      case ASK -> desk.receive(peer, message.getAsk());
      case TELL -> {
        gateway.receive(peer, message.getTell());
        endProbes.receive(peer, message.getTell());
      }
      case LIST_ASK -> list(peer, message.getListAsk());
      case LIST_TELL -> gateway.receive(peer, message.getListTell());
      case ARREARS_ASK -> bailiff.receive(peer, message.getArrearsAsk());
      case ARREARS_TELL -> bailiff.receive(peer, message.getArrearsTell());
      case SEGMENT -> receive(peer, message.getSegment());
      case RANGE -> gateway.inputFetcher.ranges.receive(from, message.getRange());
      case STAND -> receive(from, message.getStand());
      case PROPOSAL -> {
        Tenure tenure = tenure(message.getProposal().getJobId(), message.getProposal().getEpoch());
        if (tenure != null) {
          tenure.receive(from, message.getProposal());
        }
      }
      case INVITE -> heir.receive(peer, message.getInvite());
      case ACCEPTANCE -> {
        KeepersMessage.Acceptance acceptance = message.getAcceptance();
        Tenure tenure = tenure(acceptance.getJobId(), acceptance.getEpoch() - 1);
        if (tenure != null) {
          tenure.receive(from, acceptance);
        }
      }
      case REGRET -> {
        Tenure tenure = tenure(message.getRegret().getJobId(), message.getRegret().getEpoch());
        if (tenure != null) {
          tenure.receive(peer, message.getRegret());
        }
      }
      case INVENTORY -> exchange.receive(peer, message.getInventory());
      case COPY -> exchange.receive(peer, message.getCopy());
      case LISTING -> exchange.receive(peer, message.getListing());
      case VALUE_SOUGHT -> courier.sought(peer, Hash.from(message.getValueSought()));
      case VALUE_HELD -> courier.held(peer, Hash.from(message.getValueHeld()));
      case VALUE_PARTS -> courier.receive(from, message.getValueParts());
      case KIND_NOT_SET -> context.env().monitor().count("keepers_messages_unknown", 1);
    }
  }

  /** The callback runs exactly once, within 15 seconds, and maybe inside this call. */
  public void serve(Identity client, ClientRequest request, Consumer<ClientReply> reply) {
    gateway.serve(client, request, reply);
  }

  /** Runs the action if the job turns out to have ended. A keeper of it then knows that too. */
  public void ifEnded(Hash id, Consumer<Motion> action) {
    if (context.members().mayOmitPeers() && !custody.isRunning(id)) {
      endProbes.start(id, () -> findEnd(id, action));
    } else {
      findEnd(id, action);
    }
  }

  private void findEnd(Hash id, Consumer<Motion> action) {
    var find = ClientRequest.Find.newBuilder().setJobId(id.bytes());
    Identity self = context.env().self();
    serve(
        self,
        ClientRequest.newBuilder().setFind(find).build(),
        reply -> {
          JobRecord record = reply.getFound().getRecord();
          if (record.hasEnd()) {
            if (custody.isRunning(id)) {
              custody.learn(record, self.peer(), context.wallMs());
            }
            context.env().clock().after(0, () -> action.accept(record.getEnd().getMotion()));
          }
        });
  }

  public void unreachable(PeerId peer) {
    custody.tenures().forEach(tenure -> tenure.doubt(peer));
    courier.unreachable(peer);
  }

  /**
   * Has its seats handed over. Calls back when they are, or after 3 to 15 seconds, by their size.
   */
  public void leave(Runnable done) {
    setLeaving(true, door.isLeavingForGood());
    new Departure(context, store, custody, exchange, _ -> done.run()).poll();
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
      custody.tenures().forEach(Tenure::callRoll);
      Bequest bequest = new Bequest(context, store, vault, custody, exchange, this::bequeathed);
      new Departure(context, store, custody, exchange, bequest::begin).poll();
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

  private void setLeaving(boolean leaving, boolean forGood) {
    door.setLeaving(leaving, forGood);
    custody.tenures().forEach(tenure -> tenure.setLeaving(leaving, door.challenge()));
  }

  /** The running jobs in whose committees this peer sits. */
  public List<Chain> seats() {
    return custody.tenures().stream().map(Tenure::chain).toList();
  }

  private void changed(Hash id) {
    desk.changed(id);
    repair.changed(id);
  }

  /** Has the others offer their records again, in case this peer's disk is old or empty. */
  private void greet() {
    if (context.members().size() <= MAX_GREETED) {
      Context.peers(context.members().sample(MAX_GREETED, _ -> true)).forEach(exchange::greet);
    }
  }

  private void listed(PeerId holder, Hash id) {
    gateway.listed(holder, id);
  }

  private void declined(Hash id) {
    repair.declined(id);
  }

  private void list(PeerId from, KeepersMessage.ListAsk ask) {
    context.send(
        from,
        KeepersMessage.newBuilder()
            .setListTell(
                index.list(OwnerId.from(ask.getOwnerKey()), ask.getPart()).setCall(ask.getCall())));
  }

  private void receive(PeerId from, SegmentMessage message) {
    switch (message.getKindCase()) {
      case ASK -> inputs.answerAsk(from, message);
      case OFFER -> inputs.takeOffer(from, message, custody::awaitsFirstSave);
      case HAVE, ANSWER -> gateway.receive(from, message);
      case KIND_NOT_SET -> context.env().monitor().count("keepers_messages_unknown", 1);
    }
  }

  private void receive(Identity from, Stand stand) {
    Hash id = Hash.from(stand.getJobId());
    Entry entry = store.find(id);
    Tenure tenure = tenure(stand.getJobId(), stand.getEpoch());
    int rank = stand.getEpoch() + 1;
    if (tenure != null) {
      tenure.receive(from, stand);
    } else if (!stand.getPleaseReply()) {
      // Else the tail of a decided round. A keeper that has missed the decision asks again.
      if (stand.equals(Tenure.greeting(id))) {
        custody.greeted(id, from.peer());
      }
    } else if (entry == null && custody.hasDropped(id, rank)) {
      // One rank more, as the asker may have promised itself to the next committee.
      excuse(
          from.peer(),
          stand,
          Stand.newBuilder()
              .setStatus(Stand.Status.ABANDONED)
              .setSuperseded(store.isSuperseded(id, rank + 1)));
    } else if (entry == null || entry.rank != rank) {
      exchange.compare(from.peer(), id, rank);
    } else if (custody.isSaving(entry)) {
      excuse(from.peer(), stand, Stand.newBuilder().setStatus(Stand.Status.SAVING));
    }
  }

  private void excuse(PeerId to, Stand asked, Stand.Builder excuse) {
    excuse.setJobId(asked.getJobId()).setEpoch(asked.getEpoch());
    context.send(to, KeepersMessage.newBuilder().setStand(excuse));
  }

  private @Nullable Tenure tenure(ByteString jobId, int epoch) {
    Tenure tenure = custody.tenure(Hash.from(jobId));
    return tenure != null && tenure.chain().epoch() == epoch ? tenure : null;
  }
}
