package quarry.core.facts;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.core.job.TaskIds;
import quarry.model.Hash;
import quarry.model.Join;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/**
 * Reduces a task as far as some facts and steps allow: to its outcome, or else to the graph that
 * they leave. Whatever it is given, the result is true if those are, and it depends on nothing
 * else.
 */
public final class Derivation {
  /** Its lists would take more of the heap than a holder's graphs can. */
  public static final class TooLarge extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** A task with a larger input would fit neither a worker's pipe nor a check. */
  public static final long MAX_VALUE_BYTES = 47 << 20;

  /** Past this, further lists stay unmade, and are left to the derivation that follows. */
  private static final long MAX_LIST_BYTES = 112 << 20;

  /** Those that take no more than this are still made, since they may be all that a task lacks. */
  private static final long SMALL_LIST_BYTES = 128;

  private static final long MAX_JOIN_BYTES = 144 << 20;

  /** What is left must fit in the next check, beside that one's certificates. */
  private static final long MAX_GRAPH_BYTES = 56 << 20;

  private final Job job;
  private final Map<Hash, Fact> known = new HashMap<>();
  private final Set<Hash> vouched = new HashSet<>();
  private final Set<Hash> opened = new HashSet<>();
  private final Set<Hash> unproven = new HashSet<>();

  /** The steps that may still be run. */
  private final Map<Long, CheckItem.Step> cuts = new HashMap<>();

  private final Map<Long, List<CheckItem.Witness>> witnesses = new HashMap<>();

  /** A stack of its own, since a tree may be far deeper than a thread's. */
  private final ArrayDeque<Frame> stack = new ArrayDeque<>();

  /** The joins that were left open, each of which waits only for the next. */
  private final ArrayDeque<Join> tails = new ArrayDeque<>();

  /** The given facts that no task has led to yet. */
  private final Set<Hash> unreached = new HashSet<>();

  private final TaskIds reached = new TaskIds();
  private final Hash taskId;
  private boolean resolvedAny;
  private long joinBytes;

  /** In the last of the tails: the leftmost task that has begun and not ended, or -1. */
  private int firstUnfinished = -1;

  private @Nullable CopyRoom room;
  private LongPredicate heap = _ -> true;

  public Derivation(
      Job job, Task task, List<CheckItem.Step> steps, List<CheckItem.Witness> witnesses) {
    this.job = job;
    steps.forEach(step -> cuts.putIfAbsent(step.getTask(), step));
    for (CheckItem.Witness witness : witnesses) {
      this.witnesses.computeIfAbsent(witness.getTask(), _ -> new ArrayList<>()).add(witness);
    }
    Frame root = new Frame(task, 0, true, false);
    taskId = root.id;
    stack.push(root);
  }

  /**
   * {@link #advance} then throws if graphs that may be a cheat's copy more than there is room for,
   * or if {@code heap} refuses the bytes that a join is about to allocate.
   */
  public void limitCopies(CopyRoom room, LongPredicate heap) {
    this.heap = heap;
    this.room = room;
  }

  /**
   * Whether a list that takes so much is left to the next derivation, after those that are made.
   */
  public static boolean leavesUnmade(long madeBytes, long heapBytes) {
    return heapBytes > SMALL_LIST_BYTES && madeBytes + heapBytes > MAX_LIST_BYTES;
  }

  /** Takes a fact as given, unless there is one for its task already. */
  public void know(Certified fact) {
    if (CopyRoom.isNeededIn(job)) {
      unproven.add(fact.taskId());
    }
    know(fact.fact(), false);
  }

  void know(Fact fact, boolean isVouched) {
    Hash id = Hash.from(fact.getTaskId());
    if (known.putIfAbsent(id, fact) == null) {
      unreached.add(id);
      if (isVouched) {
        vouched.add(id);
      }
    }
  }

  /** Takes the outcome or graph of the step that {@link #advance} asked for. */
  public void stepped(StepReport report) {
    know(Facts.resultOf(stack.getFirst().id, report), report.getVouched());
  }

  /**
   * Goes on until it needs a step, which it gives, or is over. Throws {@link Malformed} on a graph
   * that is none, and {@link TooLarge}.
   */
  public StepOrder.@Nullable Builder advance() {
    while (!stack.isEmpty()) {
      Frame frame = stack.getFirst();
      if (frame.join != null) {
        proceed(frame, frame.join);
        continue;
      }
      unreached.remove(frame.id);
      Fact fact = known.get(frame.id);
      CheckItem.Step step = fact == null ? cuts.remove(frame.id.a()) : null;
      if (step != null) {
        return StepOrder.newBuilder()
            .setTask(frame.task)
            .setCut(step.getCut())
            .setAdvice(step.getAdvice());
      } else if (fact == null || (frame.isWitness && !vouched.contains(frame.id))) {
        stack.pop();
      } else if (fact.hasOutcome()) {
        settle(fact.getOutcome());
      } else if (!frame.isWitness && opened.add(frame.id)) {
        frame.open(fact.getGraph());
      } else {
        stack.pop();
      }
    }
    return null;
  }

  /** Once it is over: the unsigned fact, or null if nothing was given on the task itself. */
  public @Nullable Fact result() {
    Fact fact = known.get(taskId);
    if (fact == null) {
      return null;
    }
    Fact.Builder result = Fact.newBuilder().setTaskId(taskId.bytes());
    if (fact.hasOutcome()) {
      return result.setOutcome(fact.getOutcome()).build();
    }
    boolean asSpawned = tails.size() == 1 && !resolvedAny;
    Graph left = asSpawned ? fact.getGraph() : RemainingGraph.of(List.copyOf(tails));
    if (asSpawned ? isStuck() : isTooLarge(left)) {
      String why =
          "the small values that one step's tasks wait for take more memory than a peer has for them:"
              + " let each of several tasks make a part of the graph";
      return result.setOutcome(MemoryFailures.of(job, why)).build();
    }
    return result.setGraph(left).build();
  }

  /** Whether the graph as it was given can start no task, so that no fact could ever help it. */
  private boolean isStuck() {
    return tails.getLast().isHeldUp() && firstUnfinished < 0;
  }

  /**
   * Unless one list needs them all, values to the right of an unfinished task do not count, since a
   * liar can choose the order.
   */
  private boolean isTooLarge(Graph left) {
    return RemainingGraph.bytesOf(left) > MAX_GRAPH_BYTES
        && (firstUnfinished < 0
            || RemainingGraph.largestOpenListBytes(left) > MAX_VALUE_BYTES
            || RemainingGraph.valueBytesBefore(tails.getLast(), firstUnfinished)
                > MAX_GRAPH_BYTES / 2);
  }

  private void proceed(Frame frame, Join join) {
    Outcome outcome = join.result();
    if (outcome != null) {
      known.put(frame.id, Fact.newBuilder().setOutcome(outcome).build());
      settle(outcome);
      return;
    }
    Frame child = frame.nextChild(join);
    if (child != null) {
      stack.push(child);
    } else if (stack.pop().isTail) {
      if (tails.isEmpty()) {
        firstUnfinished = frame.begun.stream().filter(join::isOpen).findFirst().orElse(-1);
      }
      tails.addFirst(join);
    }
  }

  /** Such a task stays in the graph whatever its ID, which saves hashing its input. */
  private boolean isSurelyUnknown(Task task) {
    return unreached.isEmpty() && cuts.isEmpty() && reached.isSurelyNew(task);
  }

  private void settle(Outcome outcome) {
    int vertex = stack.pop().vertex;
    if (!stack.isEmpty()) {
      resolvedAny = true;
      Objects.requireNonNull(stack.getFirst().join).resolve(vertex, outcome);
    }
  }

  /** One task on the path down to the one at hand. */
  private final class Frame implements Join.Listener {
    final Task task;
    final Hash id;
    final int vertex;

    /** Whether its outcome is that of the first task. */
    final boolean isTail;

    /** Whether its input is only offered, so that its outcome counts only if it vouches for it. */
    final boolean isWitness;

    final TreeMap<Integer, Task> ready = new TreeMap<>();
    final BitSet begun = new BitSet(0);
    final ArrayDeque<Frame> toTry = new ArrayDeque<>(0);
    @Nullable Join join;

    Frame(Task task, int vertex, boolean isTail, boolean isWitness) {
      this.task = task;
      this.vertex = vertex;
      this.isTail = isTail;
      this.isWitness = isWitness;
      id = Objects.requireNonNullElseGet(reached.find(task), () -> job.taskId(task));
      reached.add(task, id);
    }

    void open(Graph graph) {
      join = new Join(graph, this);
      for (CheckItem.Witness witness : witnesses.getOrDefault(id.a(), List.of())) {
        int v = witness.getVertex();
        if (v >= 0
            && v < graph.getVerticesCount()
            && graph.getVertices(v).getKind() == Vertex.Kind.CHECK) {
          Task check = graph.getVertices(v).getTask();
          Task fired =
              witness.getInput().toBuilder()
                  .setBody(check.getBody())
                  .setDepth(check.getDepth())
                  .build();
          toTry.add(new Frame(fired, v, false, true));
        }
      }
    }

    @Nullable Frame nextChild(Join open) {
      if (!toTry.isEmpty()) {
        return toTry.removeFirst();
      }
      Map.Entry<Integer, Task> next = ready.pollFirstEntry();
      while (next != null && isSurelyUnknown(next.getValue())) {
        next = ready.pollFirstEntry();
      }
      if (next == null) {
        return null;
      }
      int v = next.getKey();
      return new Frame(next.getValue(), v, isTail && RemainingGraph.isTail(open.graph(), v), false);
    }

    @Override
    public void ready(int v, Task child) {
      ready.put(v, child);
      begun.set(v);
    }

    @Override
    public void needless(int v) {
      ready.remove(v);
    }

    @Override
    public boolean mayCopy(long bytes, long heapBytes) {
      if (bytes > MAX_VALUE_BYTES || leavesUnmade(joinBytes, heapBytes)) {
        return false;
      }
      // A vertex that only this peer left open would make another answer than the host's, and so
      // convict it.
      Malformed.unless(
          room == null || !unproven.contains(id) || room.take(bytes), "a graph copies too much");
      joinBytes += heapBytes;
      if (joinBytes > MAX_JOIN_BYTES || !heap.test(heapBytes)) {
        throw new TooLarge();
      }
      return true;
    }
  }
}
