package quarry.core.facts;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Timings;
import quarry.model.Hash;
import quarry.wire.Outcome;
import quarry.wire.Payload;

/**
 * What this peer has heard about one job's tasks that it has not reached yet: facts, all verified
 * on entry, and notes, which are hints.
 */
public final class FactStore {
  private static final int MAX_TASKS = 200_000;
  private static final int MAX_HOLDERS = 3;

  /**
   * A peer that is said to hold a task. The times are on this peer's clock.
   *
   * @param sinceMs when the task was first lent
   * @param placedMs when this holder got it
   */
  public record Holder(
      PeerId peer, @Nullable Outcome hint, long sinceMs, long placedMs, Title title) {}

  /** How a peer came to hold a task. */
  public enum Title {
    LENT,
    /** It kept the task when it handed the one above it over. */
    KEPT,
    /** The same twice over, or only one home says that it holds the task. It is not left to it. */
    SPENT
  }

  /** Why a task was set aside, and when. */
  public record Trouble(String reason, long sinceMs) {}

  /** All that is known of one task. */
  public static final class Known {
    private final List<Holder> holders = new ArrayList<>(0);
    private @Nullable Certified fact;
    private @Nullable ByteString cut;
    private @Nullable Trouble trouble;

    /** How credible the fact's graph or the cut is. Two hosts may have cut one task differently. */
    private int rank;

    public List<Holder> holders() {
      return holders;
    }

    public @Nullable Certified fact() {
      return fact;
    }

    public @Nullable ByteString cut() {
      return cut;
    }

    public @Nullable Trouble trouble() {
      return trouble;
    }

    public boolean hasOutcome() {
      return fact != null && fact.fact().hasOutcome();
    }
  }

  private final Job job;
  private final Provenance provenance;
  private final Map<Long, Known> known = new HashMap<>();

  /** Payloads that nobody served to this peer. */
  private final Set<ByteString> lost = new HashSet<>();

  private int ticks;
  private int disbeliefTicks;

  public FactStore(Job job, Provenance provenance) {
    this.job = job;
    this.provenance = provenance;
  }

  /**
   * An outcome is always kept. Of two graphs, the one of the higher rank is, and then the later.
   */
  public void add(Certified fact, int rank) {
    Known task = open(fact.taskId().a());
    if (isUsable(fact) && !task.hasOutcome() && (fact.fact().hasOutcome() || rank >= task.rank)) {
      task.fact = fact;
      task.cut = null;
      task.rank = rank;
    }
  }

  public void addCut(long taskId, ByteString cut, int rank) {
    Known task = open(taskId);
    if (task.fact == null ? rank >= task.rank : !task.hasOutcome() && rank > task.rank) {
      task.fact = null;
      task.cut = cut;
      task.rank = rank;
    }
  }

  public void addHolder(long taskId, Holder holder) {
    List<Holder> holders = open(taskId).holders;
    holders.removeIf(other -> other.peer().equals(holder.peer()));
    if (holders.size() < MAX_HOLDERS) {
      holders.add(disbeliefTicks > 0 ? rumourOf(holder) : holder);
    }
  }

  public void addTrouble(long taskId, Trouble trouble) {
    if (disbeliefTicks == 0) {
      open(taskId).trouble = trouble;
    }
  }

  /** For a while, no task is left to a peer or set aside on anyone's word. Facts and cuts stay. */
  public void disbelieveNotes() {
    disbeliefTicks = Timings.DISBELIEF_TICKS;
    for (Known task : known.values()) {
      task.holders.replaceAll(FactStore::rumourOf);
      task.trouble = null;
    }
  }

  public @Nullable Known peek(Hash taskId) {
    return known.get(taskId.a());
  }

  /** Gives what is known of the task, and forgets it. */
  public @Nullable Known take(Hash taskId) {
    Known task = known.isEmpty() ? null : known.remove(taskId.a());
    if (task != null
        && task.fact != null
        && !(task.fact.taskId().equals(taskId) && isUsable(task.fact))) {
      task.fact = null;
    }
    return task;
  }

  /** A fact whose bytes nobody serves counts as absent. */
  public void markLost(List<Payload> payloads) {
    ticks = 0;
    payloads.forEach(payload -> lost.add(payload.getHash()));
  }

  /** They have been made again. */
  public void markFound(List<Payload> payloads) {
    if (!lost.isEmpty()) {
      payloads.forEach(payload -> lost.remove(payload.getHash()));
    }
  }

  public boolean isUsable(Certified fact) {
    return !provenance.isDiscredited(job, fact.fact())
        && (lost.isEmpty()
            || Facts.payloads(fact.fact()).stream().noneMatch(it -> lost.contains(it.getHash())));
  }

  public void tick() {
    disbeliefTicks = Math.max(0, disbeliefTicks - 1);
    if (++ticks == Timings.KNOWN_TICKS) {
      known.clear();
      lost.clear();
    }
  }

  private static Holder rumourOf(Holder holder) {
    return new Holder(holder.peer(), null, holder.sinceMs(), holder.placedMs(), Title.SPENT);
  }

  /** When the store is full, what is added goes nowhere. */
  private Known open(long taskId) {
    ticks = 0;
    return known.size() < MAX_TASKS
        ? known.computeIfAbsent(taskId, _ -> new Known())
        : known.getOrDefault(taskId, new Known());
  }
}
