package quarry.runtime.engine;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Join;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.TestJobs;
import quarry.runtime.search.Memory;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/**
 * Counts the visits of a game on many workers, with the real engine on one thread. Time is visits.
 * A worker runs its deepest task, an idle one takes a random other's shallowest at no cost, and the
 * proof is checked at the end. Use it on a step thread.
 */
final class GridModel {
  /** All in visits. {@code elapsed} leaves out the checks. */
  record Counts(Outcome outcome, long elapsed, long firstRuns, long inProof, long checks) {}

  private static final Comparator<Node> SHALLOW_FIRST =
      Comparator.comparingInt(node -> node.task.getDepth());

  private final class Worker {
    final Program program = code.with(Memory.withOwnTables());
    final List<Node> ready = new ArrayList<>();
    @Nullable Node running;
    long busyUntil;
  }

  private final Program code;
  private final Random random;
  private final long tickNanos;
  private final List<Worker> workers;
  private long now;

  /** The longer each reading of the clock seems to take, the shorter are the steps. */
  GridModel(Program code, int size, long tickNanos, long seed) {
    this.code = code;
    this.tickNanos = tickNanos;
    random = new Random(seed);
    workers = Stream.generate(Worker::new).limit(size).toList();
  }

  /** Takes WORKERS TICK_MICROS SEED JOB.java ARGS... */
  public static void main(String[] args) throws Exception {
    JobPackage job = TestJobs.prepare(Path.of(args[3]), Arrays.copyOfRange(args, 4, args.length));
    Program code = TestJobs.load(job);
    int size = Integer.parseInt(args[0]);
    var model = new GridModel(code, size, 1000 * Long.parseLong(args[1]), Long.parseLong(args[2]));
    String line = TestJobs.with(code, _ -> describe(model.solve(job.root()), size));
    System.out.println(line);
  }

  private static String describe(Counts counts, int size) {
    return "%s: cores %.1f M, first runs %.1f M, in the proof %.1f M, checks %.1f M, CPU %.1f s"
        .formatted(
            TestJobs.answerOf(counts.outcome),
            counts.elapsed * size / 1e6,
            counts.firstRuns / 1e6,
            counts.inProof / 1e6,
            counts.checks / 1e6,
            ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e9);
  }

  Counts solve(Task task) {
    Node root = new Node(task, null, 0);
    workers.getFirst().ready.add(root);
    long firstRuns = 0;
    while (root.outcome == null) {
      workers.forEach(worker -> worker.ready.removeIf(node -> node.isDropped));
      idle().forEach(this::runOwn);
      idle().forEach(this::steal);
      List<Worker> busy = workers.stream().filter(it -> it.running != null).toList();
      Worker next = Collections.min(busy, Comparator.comparingLong(it -> it.busyUntil));
      firstRuns += busy.size() * (next.busyUntil - now);
      now = next.busyUntil;
      Objects.requireNonNull(next.running).stepped();
      next.running = null;
      busy.forEach(
          it -> it.running = it.running == null || it.running.isDropped ? null : it.running);
    }
    List<Node> proof = new ArrayList<>();
    root.addProofTo(proof);
    long inProof = proof.stream().mapToLong(node -> node.report.getTasks()).sum();
    long checks = workers.size() == 1 ? 0 : proof.stream().mapToLong(this::check).sum();
    return new Counts(root.outcome, now, firstRuns, inProof, checks);
  }

  private List<Worker> idle() {
    return workers.stream().filter(worker -> worker.running == null).toList();
  }

  private void runOwn(Worker worker) {
    worker.ready.stream()
        .filter(Node::isInTurn)
        .max(Comparator.comparing(Node::isJoin).thenComparing(SHALLOW_FIRST))
        .ifPresent(node -> start(worker, worker, node));
  }

  private void steal(Worker thief) {
    List<Worker> victims = new ArrayList<>(workers);
    Collections.shuffle(victims, random);
    for (int i = 0; i < victims.size() && thief.running == null; i++) {
      Worker victim = victims.get(i);
      (Boolean.getBoolean("left") ? victim.ready : victim.ready.reversed())
          .stream()
              .filter(node -> !node.isJoin() && node.isInTurn())
              .min(Boolean.getBoolean("deep") ? SHALLOW_FIRST.reversed() : SHALLOW_FIRST)
              .ifPresent(node -> start(thief, victim, node));
    }
  }

  private void start(Worker host, Worker lender, Node node) {
    lender.ready.remove(node);
    host.running = node;
    node.host = host;
    node.report = run(host, TestHost.order(node.task).setEager(true));
    host.busyUntil = now + node.report.getTasks();
  }

  private long check(Node node) {
    int other = workers.indexOf(node.host) + 1 + random.nextInt(workers.size() - 1);
    StepReport claim = node.report;
    StepOrder.Builder order = TestHost.order(node.task).setCut(claim.getCut());
    order.setMaxFuel(claim.getFuel()).setAdvice(claim.getAdvice());
    StepReport again = run(workers.get(other % workers.size()), order);
    if (!again.getOutcome().equals(claim.getOutcome())
        || !again.getGraph().equals(claim.getGraph())) {
      throw new AssertionError("a check differs from its step");
    }
    return again.getTasks();
  }

  private StepReport run(Worker worker, StepOrder.Builder order) {
    return TestHost.run(worker.program, order, () -> tickNanos).getFirst();
  }

  private static final class Node implements Join.Listener {
    final Task task;
    final @Nullable Node parent;
    final int vertex;
    final Map<Integer, Node> children = new HashMap<>();
    StepReport report = StepReport.getDefaultInstance();
    @Nullable Worker host;
    @Nullable Join join;
    @Nullable Outcome outcome;
    boolean isDropped;

    Node(Task task, @Nullable Node parent, int vertex) {
      this.task = task;
      this.parent = parent;
      this.vertex = vertex;
    }

    void stepped() {
      join = report.hasOutcome() ? null : new Join(report.getGraph(), this);
      passUp();
    }

    private void passUp() {
      outcome = join == null ? report.getOutcome() : join.result();
      if (outcome != null && parent != null) {
        parent.join().resolve(vertex, outcome);
        parent.passUp();
      }
    }

    @Override
    public void ready(int place, Task next) {
      children.put(place, new Node(next, this, place));
      Objects.requireNonNull(host).ready.add(children.get(place));
    }

    @Override
    public void needless(int place) {
      Node child = children.remove(place);
      if (child != null) {
        child.isDropped = true;
        List.copyOf(child.children.keySet()).forEach(child::needless);
      }
    }

    boolean isJoin() {
      return parent != null && parent.graph().getVertices(vertex).getKind() != Vertex.Kind.SPAWN;
    }

    boolean isInTurn() {
      return parent == null || parent.reaches(parent.graph().getVerticesCount() - 1, vertex);
    }

    private boolean reaches(int from, int to) {
      Vertex gate = graph().getVertices(from);
      boolean waits = gate.getInTurn() && join().outcome(gate.getInputs(0)) == null;
      for (int i = 0; from > to && i < (waits ? 1 : gate.getInputsCount()); i++) {
        if (reaches(gate.getInputs(i), to)) {
          return true;
        }
      }
      return from == to;
    }

    void addProofTo(List<Node> proof) {
      proof.add(this);
      if (join != null) {
        addReasonsTo(proof, graph().getVerticesCount() - 1);
      }
    }

    private void addReasonsTo(List<Node> proof, int place) {
      join().reasons(place).forEach(reason -> addReasonsTo(proof, reason));
      Node child = children.get(place);
      if (child != null) {
        child.addProofTo(proof);
      }
    }

    private Graph graph() {
      return report.getGraph();
    }

    private Join join() {
      return Objects.requireNonNull(join);
    }
  }
}
