package quarry.core.facts;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.Cores;
import quarry.core.identity.Signatures;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Workers;
import quarry.model.Graphs;
import quarry.model.Join;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/**
 * A checker's run of one item: depth first, one step at a time, stopping at certified facts. The
 * plan only orders the work and offers certificates; whatever it says, the answer is the true one.
 */
final class Evaluation {
  private static final int UNPLANNED = -1;
  private static final int MAX_EXPECTED_CHECKS = 32;
  private static final int MAX_EXPECTED_BYTES = 64 << 10;

  private final Job job;
  private final long attainedMicros;
  private final CheckItem item;
  private final Cores cores;
  private final Workers workers;
  private final LongPredicate mayGoOn;

  /** For each line of the plan that has children, the line of each vertex. */
  private final Map<Integer, Map<Integer, Integer>> planned = new HashMap<>();

  private final ArrayDeque<Frame> stack = new ArrayDeque<>();
  private Consumer<@Nullable Fact> done = _ -> {};
  private Runnable paused = () -> {};
  private Cores.@Nullable Run step;

  /** The graph of the item's task, if only a part of it is to be resolved. */
  private @Nullable Graph whole;

  private long fuelLeft;
  private long nextItemFuel;
  private long cpuMicros;

  /**
   * Throws as {@link #requireValid} does.
   *
   * @param mayGoOn hears each step's microseconds, and says whether another may follow at once
   */
  Evaluation(
      Env env, Cores cores, Job job, long attainedMicros, CheckItem item, LongPredicate mayGoOn) {
    this.attainedMicros = attainedMicros;
    this.mayGoOn = mayGoOn;
    this.job = job;
    this.item = item;
    this.cores = cores;
    workers = env.workers();
    fuelLeft = item.getFuel();
    requireValid(job, item, env.trust().signatures());
    for (int i = 1; i < item.getPlanCount(); i++) {
      CheckItem.Line line = item.getPlan(i);
      planned.computeIfAbsent(line.getParent(), _ -> new TreeMap<>()).put(line.getVertex(), i);
    }
  }

  /** Throws {@link Malformed} if the plan is not a tree or holds a fact that is not certified. */
  static void requireValid(Job job, CheckItem item, Signatures signatures) {
    Malformed.unless(
        item.getFuel() >= 0 && item.getCpuMicros() >= 0, "a check has a negative bound");
    Malformed.unless(!item.hasUpTo() || item.getTailCalls() == 0, "a check asks for two graphs");
    // Or a liar could date its lies so early that their shunning is over before it begins.
    Malformed.unless(item.getDatedMs() >= job.body().getCreatedMs(), "a check predates its job");
    for (int i = 0; i < item.getPlanCount(); i++) {
      CheckItem.Line line = item.getPlan(i);
      if (line.hasFact()) {
        Facts.requireCertified(job, line.getFact(), signatures);
      }
      Malformed.unless(
          i == 0 || (line.getParent() >= 0 && line.getParent() < i), "a plan is not a tree");
    }
  }

  /** A worker keeps what it has begun of the next item only if just that item's fuel is left. */
  void leaveFuelFor(CheckItem next) {
    nextItemFuel = Math.max(0, Math.min(next.getFuel(), Workers.ANY_FUEL - 1 - fuelLeft));
  }

  long cpuMicros() {
    return cpuMicros;
  }

  /**
   * Calls back, perhaps at once, with the unsigned fact, or null if it could not be found. Before
   * that it may give its core up, and run {@code paused}, any number of times.
   */
  void start(Consumer<@Nullable Fact> done, Runnable paused) {
    this.paused = paused;
    this.done = done;
    stack.push(new Frame(item.getTask(), item.getPlanCount() > 0 ? 0 : UNPLANNED, 0));
    advance(true);
  }

  void resume() {
    advance(true);
  }

  void cancel() {
    if (step != null) {
      step.cancel();
    }
  }

  private void advance(boolean mayRun) {
    while (true) {
      Frame frame = stack.getFirst();
      Join join = frame.join;
      Outcome outcome = join == null ? frame.outcome : join.result();
      if (outcome != null) {
        stack.pop();
        if (stack.isEmpty()) {
          done.accept(
              (whole == null
                      ? fact().setOutcome(outcome)
                      : fact().setGraph(Graphs.resolved(whole, item.getUpTo(), outcome)))
                  .build());
          return;
        }
        Objects.requireNonNull(stack.getFirst().join).resolve(frame.vertex, outcome);
      } else if (join != null) {
        Frame child = frame.nextChild();
        child.tail = frame.tail && Graphs.isTail(join.graph(), child.vertex);
        if (child.tail && stack.size() == item.getTailCalls()) {
          List<Join> joins =
              stack.reversed().stream().map(each -> Objects.requireNonNull(each.join)).toList();
          done.accept(fact().setGraph(Graphs.shortcut(joins)).build());
          return;
        }
        stack.push(child);
      } else if (!frame.useCertificate()) {
        if (mayRun) {
          if (frame.mustVouch) {
            workers.expect(laterChecks());
          }
          step =
              cores.run(
                  job,
                  attainedMicros,
                  frame.task,
                  fuelLeft + nextItemFuel,
                  report -> stepped(frame, report));
        } else {
          paused.run();
        }
        return;
      }
    }
  }

  /** The witnesses after the one at hand. Checking one costs far less than waking a worker. */
  private List<Task> laterChecks() {
    Iterator<Frame> frames = stack.iterator();
    frames.next();
    List<Task> later = new ArrayList<>();
    long bytes = 0;
    for (Frame witness : frames.next().witnesses) {
      bytes += witness.task.getSerializedSize();
      if (later.size() == MAX_EXPECTED_CHECKS || bytes > MAX_EXPECTED_BYTES) {
        break;
      }
      later.add(witness.task);
    }
    return later;
  }

  private void stepped(Frame frame, StepReport report) {
    step = null;
    cpuMicros += report.getCpuMicros();
    fuelLeft -= report.getFuel();
    boolean mayRun = mayGoOn.test(report.getCpuMicros());
    if (fuelLeft < 0 || !(report.hasOutcome() || report.hasGraph())) {
      done.accept(null);
      return;
    }
    if (frame.mustVouch && !(report.hasOutcome() && report.getVouched())) {
      // The witness was no good, which leaves the long way.
      stack.pop();
    } else if (report.hasOutcome()) {
      frame.outcome = report.getOutcome();
    } else if (item.getOneStep()) {
      done.accept(fact().setGraph(report.getGraph()).build());
      return;
    } else {
      frame.begun = report.hasBegun() ? report.getBegun() : UNPLANNED;
      frame.expand(report.getGraph());
    }
    advance(mayRun);
  }

  private Fact.Builder fact() {
    return Fact.newBuilder().setTaskId(job.taskId(item.getTask()).bytes());
  }

  /** One task on the path from the item's task down to the running step. */
  private final class Frame implements Join.Listener {
    final Task task;
    final int line;
    final int vertex;
    final Map<Integer, Integer> lines;
    final TreeMap<Integer, Task> first = new TreeMap<>();
    final TreeMap<Integer, Task> lastResort = new TreeMap<>();
    final ArrayDeque<Frame> witnesses = new ArrayDeque<>(0);
    @Nullable Join join;
    @Nullable Outcome outcome;
    boolean mustVouch;

    /** Whether its outcome is that of the item's task, as it is for that task itself. */
    boolean tail = true;

    int begun = UNPLANNED;

    Frame(Task task, int line, int vertex) {
      this.task = task;
      this.line = line;
      this.vertex = vertex;
      lines = planned.getOrDefault(line, new TreeMap<>());
    }

    boolean useCertificate() {
      if (line == UNPLANNED || !item.getPlan(line).hasFact()) {
        return false;
      }
      Fact fact = item.getPlan(line).getFact();
      if (item.getOneStep() || !fact.getTaskId().equals(job.taskId(task).bytes())) {
        return false;
      }
      if (fact.hasOutcome()) {
        outcome = fact.getOutcome();
        return true;
      }
      try {
        expand(fact.getGraph());
        return true;
      } catch (Malformed e) {
        // Only more than f liars can certify such a graph. Running the step gives the real one.
        return false;
      }
    }

    void expand(Graph spawned) {
      Graph graph = spawned;
      if (stack.size() == 1
          && item.hasUpTo()
          && Integer.toUnsignedLong(item.getUpTo()) < spawned.getVerticesCount()) {
        // Throws if the whole is no graph.
        var _ = new Join(spawned, (_, _) -> {});
        whole = spawned;
        graph = Graphs.upTo(spawned, item.getUpTo());
      }
      resolve(graph);
    }

    private void resolve(Graph graph) {
      join = new Join(graph, this);
      lines.forEach((v, childLine) -> {
        ByteString input = item.getPlan(childLine).getInput();
        boolean exists = v >= 0 && v < graph.getVerticesCount();
        if (exists && graph.getVertices(v).getKind() == Vertex.Kind.CHECK && !input.isEmpty()) {
          Task check = graph.getVertices(v).getTask().toBuilder().setInput(input).build();
          Frame child = new Frame(check, UNPLANNED, v);
          child.mustVouch = true;
          witnesses.add(child);
        }
      });
    }

    /** An unresolved join always has a ready task. */
    Frame nextChild() {
      if (!witnesses.isEmpty()) {
        return witnesses.removeFirst();
      }
      TreeMap<Integer, Task> from = first.isEmpty() ? lastResort : first;
      int v = from.containsKey(begun) ? begun : from.firstKey();
      return new Frame(Objects.requireNonNull(from.remove(v)), lines.getOrDefault(v, UNPLANNED), v);
    }

    @Override
    public void ready(int v, Task child) {
      (lines.isEmpty() || lines.containsKey(v) ? first : lastResort).put(v, child);
    }

    @Override
    public void needless(int v) {
      first.remove(v);
      lastResort.remove(v);
    }
  }
}
