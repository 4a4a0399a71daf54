package quarry.core.facts;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Reasons;
import quarry.core.kernel.Timings;
import quarry.model.Hash;
import quarry.model.Weight;
import quarry.wire.Graph;
import quarry.wire.Origin;
import quarry.wire.Outcome;
import quarry.wire.Payload;

/**
 * What this peer has heard about one job's tasks that it has not reached yet: facts, all verified
 * on entry, and notes, which are hints.
 */
public final class FactStore {
  /** Each step of credibility adds this much to a rank. Less than that only settles a tie. */
  public static final int CREDIBLE_RANK = 4;

  public static final int MAX_HOLDERS = 3;

  private static final int MAX_TASKS = 200_000;
  private static final int MAX_OFFERS = 2;

  /** In the stores of all jobs together. */
  private static final long MAX_BYTES = 128 << 20;

  /** What an entry takes beside the messages in it. */
  private static final int ENTRY_BYTES = 200;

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

  /** Why a task was set aside, when, and when it first gave trouble. */
  public record Trouble(String reason, long sinceMs, long firstMs) {}

  /** All that is known of one task. */
  public static final class Known {
    private final List<Holder> holders = new ArrayList<>(0);
    private @Nullable Certified fact;
    private @Nullable ByteString cut;
    private @Nullable Trouble trouble;

    /** Of a void fact of the task, whose parts may still be good. */
    private @Nullable Origin origin;

    /** The value of a void fact. It is most likely right. */
    private @Nullable Outcome expected;

    /** How credible the fact's graph or the cut is. Two hosts may have cut one task differently. */
    private int rank;

    /** What the fact or cut takes. */
    private long factBytes;

    /** What the notes take, with those that have been replaced. */
    private long noteBytes;

    /** Whether the store had room for it. */
    private boolean isKept;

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

  /** How often each has been offered again since. */
  private final Map<ByteString, Integer> offers = new HashMap<>();

  private long bytes;
  private int ticks;
  private int disbeliefTicks;
  private boolean isRepairing;

  public FactStore(Job job, Provenance provenance) {
    this.job = job;
    this.provenance = provenance;
  }

  /**
   * An outcome is always kept. Of two graphs, the more credible is, then the one that has got
   * further, then the one of the higher rank, and then the later. An earlier holder's ledger may
   * well be read last, or be the one that the reader was told of.
   */
  public void add(Certified fact, int rank) {
    Known task = open(fact.taskId().a());
    if (isVoid(fact)) {
      salvage(fact, rank);
    } else if (isUsable(fact)
        && !task.hasOutcome()
        && (fact.fact().hasOutcome() || outranks(fact, rank, task))) {
      task.factBytes = recount(task, task.factBytes, Weight.of(fact.fact()));
      task.fact = fact;
      task.cut = null;
      task.rank = Math.max(task.rank, rank);
    }
  }

  /** The job is being repaired. Says whether that is news. */
  public boolean beginRepair() {
    boolean isNews = !isRepairing;
    isRepairing = true;
    return isNews;
  }

  private boolean isVoid(Certified fact) {
    return isRepairing
        ? provenance.needsRepair(job, fact.fact())
        : provenance.isDiscredited(job, fact.fact());
  }

  private void salvage(Certified voided, int rank) {
    Outcome outcome = voided.fact().getOutcome();
    Known task = open(voided.taskId().a());
    if (outcome.hasValue() && outcome.getPayloadsCount() == 0 && task.expected == null) {
      addNote(task, outcome.getSerializedSize());
      task.expected = outcome;
    }
    Origin origin = FactSources.originOf(voided.fact());
    if (origin != null) {
      addOrigin(voided.taskId(), origin);
    } else if (!voided.fact().getCut().isEmpty()) {
      addCut(voided.taskId().a(), voided.fact().getCut(), rank);
    }
  }

  /** That of an outcome is kept before that of a graph, to which it leads. */
  public void addOrigin(Hash taskId, Origin origin) {
    Known task = open(taskId.a());
    if (task.origin == null || task.origin.getIsOfGraph() || !origin.getIsOfGraph()) {
      addNote(task, origin.getSerializedSize());
      task.origin = origin;
    }
  }

  /** Where the parts of the task's void fact are, unless a good outcome is known. */
  public @Nullable Origin originOf(Hash taskId) {
    Known task = known.isEmpty() ? null : peek(taskId);
    Certified fact = task == null ? null : task.fact;
    if (task != null && fact != null && isVoid(fact)) {
      task.fact = null;
      salvage(fact, task.rank);
    }
    return task == null || task.hasOutcome() ? null : task.origin;
  }

  /** What the task came to in a fact that is void, unless a good outcome is known. */
  public @Nullable Outcome expectedOf(Hash taskId) {
    Known task = known.isEmpty() ? null : peek(taskId);
    return task == null || task.hasOutcome() ? null : task.expected;
  }

  /** The same as {@link #originOf}, once. */
  public @Nullable Origin takeOrigin(Hash taskId) {
    Origin origin = originOf(taskId);
    if (origin != null) {
      Objects.requireNonNull(peek(taskId)).origin = null;
    }
    return origin;
  }

  private static boolean outranks(Certified spawn, int rank, Known task) {
    if (task.fact == null || rank / CREDIBLE_RANK != task.rank / CREDIBLE_RANK) {
      return rank >= task.rank;
    }
    Graph offered = spawn.fact().getGraph();
    Graph held = task.fact.fact().getGraph();
    return rank >= task.rank
        ? !RemainingGraph.isBehind(offered, held)
        : RemainingGraph.isBehind(held, offered);
  }

  public void addCut(long taskId, ByteString cut, int rank) {
    Known task = open(taskId);
    if (task.fact == null ? rank >= task.rank : !task.hasOutcome() && rank > task.rank) {
      task.factBytes = recount(task, task.factBytes, cut.size());
      task.fact = null;
      task.cut = cut;
      task.rank = rank;
    }
  }

  public void addHolder(long taskId, Holder holder) {
    Known task = open(taskId);
    List<Holder> holders = task.holders;
    holders.removeIf(other -> other.peer().equals(holder.peer()));
    if (holders.size() < MAX_HOLDERS) {
      Outcome hint = holder.hint();
      addNote(task, hint == null ? 0 : Weight.of(hint));
      holders.add(disbeliefTicks > 0 ? rumourOf(holder) : holder);
    }
  }

  public void addTrouble(long taskId, Trouble trouble) {
    if (disbeliefTicks == 0) {
      Known task = open(taskId);
      task.trouble =
          new Trouble(Reasons.clipped(trouble.reason()), trouble.sinceMs(), trouble.firstMs());
      addNote(task, 2L * task.trouble.reason().length());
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
    bytes -= task == null ? 0 : ENTRY_BYTES + task.factBytes + task.noteBytes;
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

  /**
   * A holder says that they have been made again, and may only have kept their old certificate.
   * Says whether that is still believed.
   */
  public boolean markOffered(List<Payload> payloads) {
    boolean isBelieved = true;
    for (Payload payload : lost.isEmpty() ? List.<Payload>of() : payloads) {
      ByteString hash = payload.getHash();
      if (lost.contains(hash) && offers.merge(hash, 1, Integer::sum) <= MAX_OFFERS) {
        lost.remove(hash);
      }
      isBelieved &= !lost.contains(hash);
    }
    return isBelieved;
  }

  /** They have been made again here. */
  public void markFound(List<Payload> payloads) {
    if (!lost.isEmpty()) {
      payloads.forEach(payload -> lost.remove(payload.getHash()));
    }
  }

  public boolean isUsable(Certified fact) {
    return !isVoid(fact)
        && !provenance.needsRevokedVote(job, fact.fact())
        && (lost.isEmpty()
            || Facts.payloads(fact.fact()).stream().noneMatch(it -> lost.contains(it.getHash())));
  }

  public void tick() {
    disbeliefTicks = Math.max(0, disbeliefTicks - 1);
    if (++ticks == Timings.KNOWN_TICKS) {
      forgetAll();
      lost.clear();
      offers.clear();
    }
  }

  /** Empties the largest of a peer's stores until the rest fit. That costs only work. */
  public static void trim(List<FactStore> stores) {
    while (stores.stream().mapToLong(store -> store.bytes).sum() > MAX_BYTES) {
      Collections.max(stores, Comparator.comparingLong(store -> store.bytes)).forgetAll();
    }
  }

  private void forgetAll() {
    known.clear();
    bytes = 0;
  }

  private void addNote(Known task, long more) {
    task.noteBytes = recount(task, task.noteBytes, task.noteBytes + more);
  }

  private long recount(Known task, long before, long now) {
    bytes += task.isKept ? now - before : 0;
    return now;
  }

  private static Holder rumourOf(Holder holder) {
    return new Holder(holder.peer(), null, holder.sinceMs(), holder.placedMs(), Title.SPENT);
  }

  /** When the store is full, what is added goes nowhere. */
  private Known open(long taskId) {
    ticks = 0;
    Known task = known.getOrDefault(taskId, new Known());
    if (!task.isKept && known.size() < MAX_TASKS) {
      task.isKept = true;
      known.put(taskId, task);
      bytes += ENTRY_BYTES;
    }
    return task;
  }
}
