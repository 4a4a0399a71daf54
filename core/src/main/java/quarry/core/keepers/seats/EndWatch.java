package quarry.core.keepers.seats;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.LostInput;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordStore;
import quarry.core.kernel.Clock;
import quarry.model.Hash;
import quarry.wire.Busy;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage;
import quarry.wire.KeepersMessage.Holding;

/**
 * One job whose result a stage reads. Its keepers tell this peer when it ends. This peer then takes
 * a copy as any holder does, and keeps moving its date on, so the usual repair keeps it for heirs.
 */
public final class EndWatch {
  /** What a watch needs of the rest of its peer. */
  public interface Grid {
    /** Asks this peer's own gateway, whose answers are verified. */
    void find(ClientRequest request, Consumer<ClientReply> reply);

    void learn(JobRecord record, long endedMs);

    /** The record's holders should hear of it again. */
    void spread(Hash id);
  }

  /** What all the watches of one peer have in common. */
  static final class Shared {
    private final KeeperContext keeperContext;
    private final RecordStore recordStore;
    private final Grid grid;
    private final Consumer<EndWatch> ended;
    private int watches;
    private int asking;

    Shared(
        KeeperContext keeperContext, RecordStore recordStore, Grid grid, Consumer<EndWatch> ended) {
      this.keeperContext = keeperContext;
      this.recordStore = recordStore;
      this.grid = grid;
      this.ended = ended;
    }
  }

  /** A keeper's word may be lost, or the keeper restarted, so a watch also looks now and then. */
  private static final long FIRST_PAUSE_MS = 1_000;

  private static final long LONGEST_PAUSE_MS = 30_000;

  /** So all of a peer's watches together look eight times a second at most. */
  private static final long PAUSE_MS_PER_WATCH = 125;

  /** After a restart all look at once, and the gateway must still serve its own member. */
  private static final int MAX_ASKING = 256;

  /** A short stage is over by then, and costs its keepers no copy. */
  private static final long COPY_AFTER_MS = 15_000;

  final Hash id;
  private final Shared shared;
  private final KeeperContext keeperContext;
  private final Set<PeerId> followed = new HashSet<>();
  private Clock.Timer timer;
  private long pauseMs = FIRST_PAUSE_MS;
  private boolean isAsking;
  private boolean hasNews;
  private boolean isStopped;
  private boolean isLost;
  private @Nullable Long endedAtMs;
  private @Nullable Long missingSinceMs;

  EndWatch(Shared shared, Hash id) {
    this.shared = shared;
    this.id = id;
    keeperContext = shared.keeperContext;
    shared.watches++;
    if (shared.recordStore.rank(id) == Chain.ENDED) {
      endedAtMs = keeperContext.nowMs();
    }
    timer = keeperContext.env().clock().after(0, this::look);
  }

  boolean hasEnded() {
    return endedAtMs != null;
  }

  boolean isLost() {
    return isLost;
  }

  String waitReason() {
    return "it reads the result of job "
        + id
        + (missingSinceMs == null ? "" : ", which no peer in reach holds");
  }

  void stop() {
    isStopped = true;
    shared.watches--;
    timer.cancel();
  }

  /** This peer's own record of the job has changed. */
  void changed() {
    Entry entry = shared.recordStore.find(id);
    if (!hasEnded() && (entry == null || entry.hasEnded() || !entry.keepsBlobs)) {
      lookSoon();
    }
  }

  void movedOn(PeerId keeper) {
    if (followed.remove(keeper) && !hasEnded()) {
      lookSoon();
    }
  }

  private void lookSoon() {
    hasNews = true;
    if (!isAsking || shared.recordStore.rank(id) == Chain.ENDED) {
      lookIn(0);
    }
  }

  private void lookIn(long delayMs) {
    timer.cancel();
    if (!isStopped) {
      timer = keeperContext.env().clock().after(delayMs, this::look);
    }
  }

  private void lookLater() {
    lookIn(Math.max(pauseMs, shared.watches * PAUSE_MS_PER_WATCH));
    pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
  }

  private void look() {
    Entry entry = shared.recordStore.find(id);
    if (entry != null && entry.hasEnded()) {
      lookLater();
      keep(entry);
      noteEnd();
    } else if (entry != null && entry.keepsBlobs && !hasEnded()) {
      // As one of its keepers, this peer is among the first to know.
      lookLater();
      noteMissing(false);
    } else if (shared.asking >= MAX_ASKING && !hasNews) {
      lookIn(FIRST_PAUSE_MS);
    } else if (!isAsking) {
      ask();
    }
  }

  private void ask() {
    isAsking = true;
    hasNews = false;
    shared.asking++;
    var find = ClientRequest.Find.newBuilder().setJobId(id.bytes()).setOnlyEnd(true);
    shared.grid.find(
        ClientRequest.newBuilder().setFind(find).build(),
        reply -> keeperContext.env().clock().after(0, () -> answered(reply)));
  }

  private void answered(ClientReply reply) {
    isAsking = false;
    shared.asking--;
    if (isStopped) {
      return;
    }
    JobRecord record = reply.getFound().getRecord();
    if (hasNews && !record.hasEnd()) {
      lookIn(0);
    } else {
      lookLater();
    }
    if (record.hasEnd()) {
      noteMissing(false);
      copyIfDue(record);
      noteEnd();
    } else if (reply.hasFound()) {
      noteMissing(false);
      follow(Chain.verify(record, keeperContext.signatures()));
    } else if (reply.getBusy().getCause() == Busy.Cause.TOO_FEW_PEERS) {
      noteMissing(true);
    }
  }

  private void follow(Chain chain) {
    followed.clear();
    followed.addAll(chain.committee().seatedPeers());
    var follow = KeepersMessage.Follow.newBuilder().setJobId(id.bytes()).setRank(chain.rank());
    for (PeerId keeper : chain.committee().seatedPeers()) {
      keeperContext.send(keeper, KeepersMessage.newBuilder().setFollow(follow));
    }
  }

  private void noteEnd() {
    if (!hasEnded() && !isStopped) {
      endedAtMs = keeperContext.nowMs();
      pauseMs = COPY_AFTER_MS;
      lookLater();
      shared.ended.accept(this);
    }
  }

  /** Nobody signs the date of an end, so this peer's own clock counts too. */
  private void copyIfDue(JobRecord record) {
    long endedMs = record.getEnd().getMotion().getAccount().getEndedMs();
    if (keeperContext.wallMs() - endedMs >= COPY_AFTER_MS
        || (endedAtMs != null && keeperContext.nowMs() - endedAtMs >= COPY_AFTER_MS)) {
      shared.grid.learn(record, endedMs);
    }
  }

  /** A quarter of the retention is always left, in which an heir can take its own copy. */
  private void keep(Entry entry) {
    long retentionMs = keeperContext.charter().getRetentionMs();
    if (entry.durable && shared.recordStore.leftMs(entry) < retentionMs / 4) {
      shared.recordStore.redate(entry, shared.recordStore.ages.dateMs() - retentionMs / 2);
      shared.grid.spread(id);
    }
    noteMissing(
        !entry.durable
            && entry.failed
            && entry.holders.saying(said -> said != Holding.NONE).isEmpty());
  }

  private void noteMissing(boolean isMissing) {
    if (!isMissing) {
      missingSinceMs = null;
    } else if (missingSinceMs == null) {
      missingSinceMs = keeperContext.nowMs();
    }
    isLost =
        missingSinceMs != null
            && LostInput.isDue(
                keeperContext.nowMs() - missingSinceMs,
                keeperContext.charter(),
                this::mayBeWithTheAbsent);
  }

  /** Whether so many peers are away that they could have every copy. Any may have kept the job. */
  private boolean mayBeWithTheAbsent() {
    var members = keeperContext.members();
    Set<PeerId> gone = Set.copyOf(KeeperContext.peers(members.gone()));
    return members.offline().stream().filter(it -> !gone.contains(it.peer())).count()
        >= keeperContext.survivors();
  }
}
