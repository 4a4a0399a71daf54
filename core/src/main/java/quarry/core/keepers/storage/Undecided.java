package quarry.core.keepers.storage;

import com.google.protobuf.ByteString;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Revocation;
import quarry.core.keepers.record.Statements;
import quarry.core.kernel.Disk;
import quarry.model.Hash;
import quarry.wire.Motion;
import quarry.wire.Motion.KindCase;
import quarry.wire.UndecidedEnds;

/**
 * Each running job's certified outcome and its owner's cancellation, while no committee has decided
 * on them. Both prove themselves, so they are no votes, and any old copy of them is true. Those
 * that wait for long go to disk, and outlast restarts and hand-overs. An outcome that is voided
 * later is hidden and kept, since nobody may have the files to make it again.
 */
public final class Undecided {
  private static final String TABLE = "keeper_undecided_1";

  /** A sound committee decides well within this time, so it costs that no write. */
  private static final long OVERDUE_MS = 5_000;

  /** An ending, with the time since which this peer has had it in this run. */
  public record Waiting(Motion motion, Hash hash, long sinceMs, boolean isOverdue) {}

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final ValuePins valuePins;
  private final Map<Hash, Map<KindCase, Waiting>> byJob = new HashMap<>();
  private final Map<Hash, Waiting> voided = new HashMap<>();

  public Undecided(KeeperContext keeperContext, RecordStore recordStore, ValuePins valuePins) {
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.valuePins = valuePins;
  }

  /** After the store has loaded. */
  public void start() {
    for (ByteString key : keeperContext.env().disk().keys(TABLE)) {
      Hash id = Hash.from(key);
      UndecidedEnds row = RecordStore.read(keeperContext.env(), TABLE, key, UndecidedEnds.parser());
      Entry entry = recordStore.find(id);
      if (row == null || entry == null || entry.hasEnded()) {
        write(id);
      } else {
        row.getMotionsList().forEach(motion -> put(id, waiting(motion, true)));
        if (row.hasVoided()) {
          voided.put(id, waiting(row.getVoided(), true));
        }
      }
    }
  }

  /** Takes note of a verified motion, if it is the job's first outcome or cancellation. */
  public void note(Job job, Motion motion) {
    boolean provesItself =
        cancels(motion)
            || (motion.hasOutcome() && !keeperContext.gate().isVoid(job, motion.getOutcome()));
    if (provesItself && !of(job.id()).containsKey(motion.getKindCase())) {
      Waiting waiting = waiting(motion, false);
      put(job.id(), waiting);
      Hash id = job.id();
      KindCase kind = motion.getKindCase();
      keeperContext.env().clock().after(OVERDUE_MS, () -> keep(id, kind));
    }
  }

  /** The endings that have waited for long. */
  public Stream<Waiting> overdue(Hash id) {
    return of(id).values().stream().filter(Waiting::isOverdue);
  }

  /** The overdue outcome, if the bytes of its value are on this disk. */
  public @Nullable Waiting outcome(Hash id) {
    return ifWhole(id, of(id).get(KindCase.OUTCOME));
  }

  /** The same of the outcome that was voided last. */
  public @Nullable Waiting voided(Hash id) {
    return ifWhole(id, voided.get(id));
  }

  private @Nullable Waiting ifWhole(Hash id, @Nullable Waiting waiting) {
    return waiting != null
            && waiting.isOverdue()
            && valuePins.has(id, Chain.payloadsOf(waiting.motion()))
        ? waiting
        : null;
  }

  public boolean isCancelling(Hash id) {
    return overdue(id).anyMatch(waiting -> cancels(waiting.motion()));
  }

  public boolean isCancelledForARetention(Hash id) {
    return overdue(id)
        .map(Waiting::motion)
        .filter(this::cancels)
        .anyMatch(it ->
            recordStore.ages.since(it.getAccount().getEndedMs())
                > keeperContext.charter().getRetentionMs());
  }

  /** Voids the overdue outcome, and returns it, if it needs a revoked or a convicted voter. */
  public @Nullable Waiting voidDiscredited(Job job) {
    Waiting waiting = of(job.id()).get(KindCase.OUTCOME);
    if (waiting == null
        || !waiting.isOverdue()
        || !keeperContext.gate().isVoid(job, waiting.motion().getOutcome())) {
      return null;
    }
    of(job.id()).remove(KindCase.OUTCOME);
    voided.put(job.id(), waiting);
    write(job.id());
    keeperContext.env().monitor().event("keepers_outcomes_discredited", job.id().toString());
    return waiting;
  }

  /** For when the job's end is on disk, or the job is dropped. */
  public void forget(Hash id) {
    boolean isOnDisk = voided.remove(id) != null || overdue(id).findAny().isPresent();
    byJob.remove(id);
    if (isOnDisk) {
      write(id);
    }
  }

  private boolean cancels(Motion motion) {
    return motion.hasCancellation() && !Revocation.voids(motion, keeperContext.env().trust());
  }

  private void keep(Hash id, KindCase kind) {
    Waiting waiting = of(id).get(kind);
    if (waiting != null && recordStore.rank(id) != Chain.ENDED) {
      put(id, new Waiting(waiting.motion(), waiting.hash(), waiting.sinceMs(), true));
      write(id);
      keeperContext.env().monitor().event("keepers_ends_overdue", id.toString());
    }
  }

  private Waiting waiting(Motion motion, boolean isOverdue) {
    return new Waiting(motion, Statements.motion(motion), keeperContext.nowMs(), isOverdue);
  }

  private Map<KindCase, Waiting> of(Hash id) {
    return byJob.getOrDefault(id, Map.of());
  }

  private void put(Hash id, Waiting waiting) {
    byJob
        .computeIfAbsent(id, _ -> new EnumMap<>(KindCase.class))
        .put(waiting.motion().getKindCase(), waiting);
  }

  /** If the write fails, a restart costs the work again, or the owner has to cancel again. */
  private void write(Hash id) {
    UndecidedEnds.Builder ends = UndecidedEnds.newBuilder();
    overdue(id).map(Waiting::motion).forEach(ends::addMotions);
    if (voided.containsKey(id)) {
      ends.setVoided(voided.get(id).motion());
    }
    ByteString row =
        ends.getMotionsCount() > 0 || ends.hasVoided() ? ends.build().toByteString() : null;
    keeperContext.env().disk().write(List.of(new Disk.Change(TABLE, id.bytes(), row)), _ -> {});
  }
}
