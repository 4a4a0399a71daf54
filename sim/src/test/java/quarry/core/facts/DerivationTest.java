package quarry.core.facts;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.model.Join;
import quarry.model.Values;
import quarry.sim.world.Mix;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.Failure;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** Random jobs of every kind of vertex, with shared tasks and failures, against a plain join. */
class DerivationTest {
  private static final int DEPTH = 4;
  private static final List<Vertex.Kind> KINDS =
      List.of(
          Vertex.Kind.DONE,
          Vertex.Kind.SPAWN,
          Vertex.Kind.THEN,
          Vertex.Kind.CHECK,
          Vertex.Kind.ALL,
          Vertex.Kind.ANY,
          Vertex.Kind.FIRST,
          Vertex.Kind.CONCAT);

  private final Script script = new Script();
  private final Map<Task, Outcome> solved = new HashMap<>();
  private long seed;

  @Test
  void whateverPartItIsGivenTheResultComesToTheTruthForHostAndCheckerAlike() {
    int outcomes = 0;
    int residues = 0;
    for (seed = 0; seed < 1500; seed++) {
      solved.clear();
      Task root = Script.task("root", 0);
      Outcome truth = solve(root);
      OwnEvidence own = gather(root);
      CheckItem item = own.item();

      Derivation checker =
          new Derivation(script.job, root, item.getStepsList(), item.getWitnessesList());
      own.facts().forEach(checker::know);
      for (StepOrder.Builder step; (step = checker.advance()) != null; ) {
        checker.stepped(step(step.getTask()));
      }
      Fact found = checker.result();

      assertThat(found).as("seed %d", seed).isEqualTo(own.fact());
      assertThat(found.hasGraph() ? solve(found.getGraph()) : found.getOutcome())
          .as("seed %d", seed)
          .isEqualTo(truth);
      outcomes += found.hasOutcome() && step(root).hasGraph() ? 1 : 0;
      residues += found.hasGraph() && !found.getGraph().equals(step(root).getGraph()) ? 1 : 0;
    }
    assertThat(outcomes).isGreaterThan(100);
    assertThat(residues).isGreaterThan(100);
  }

  /** The root's step, and for each other task its step, its graph, its outcome or nothing. */
  private OwnEvidence gather(Task root) {
    SplittableRandom random = new SplittableRandom(seed);
    OwnEvidence.Parts parts = new OwnEvidence.Parts();
    List<Task> tasks = new ArrayList<>(solved.keySet());
    tasks.sort((a, b) -> script.job.taskId(a).compareTo(script.job.taskId(b)));
    for (Task task : tasks) {
      StepReport report = step(task);
      switch (task.equals(root) ? 0 : random.nextInt(6)) {
        case 0, 1 ->
            parts.add(OwnEvidence.ofStep(script.job, script.job.taskId(task), task, report));
        case 2 ->
            parts.add(
                script.certified(
                    task, Facts.resultOf(script.job.taskId(task), report).toBuilder()));
        case 3 -> parts.add(script.certified(task, Fact.newBuilder().setOutcome(solve(task))));
        default -> {}
      }
    }
    return parts.derive(script.job, root);
  }

  private Outcome solve(Task task) {
    if (!solved.containsKey(task)) {
      StepReport report = step(task);
      solved.put(task, report.hasGraph() ? solve(report.getGraph()) : report.getOutcome());
    }
    return solved.get(task);
  }

  /** From the right, where a derivation goes from the left. */
  private Outcome solve(Graph graph) {
    TreeMap<Integer, Task> ready = new TreeMap<>();
    Join join = new Join(graph, ready::put);
    while (join.result() == null) {
      Map.Entry<Integer, Task> next = ready.pollLastEntry();
      join.resolve(next.getKey(), solve(next.getValue()));
    }
    return join.result();
  }

  /** A pure function of the seed and the task. */
  private StepReport step(Task task) {
    SplittableRandom random = new SplittableRandom(Mix.of(seed, task.toByteString()));
    if (random.nextInt(1, DEPTH + 1) <= task.getDepth()) {
      return StepReport.newBuilder().setOutcome(outcome(random)).build();
    }
    Graph.Builder graph = Graph.newBuilder();
    int size = random.nextInt(1, 9);
    for (int v = 0; v < size; v++) {
      Vertex.Kind kind = v < 2 ? Vertex.Kind.SPAWN : KINDS.get(random.nextInt(KINDS.size()));
      Vertex.Builder vertex = graph.addVerticesBuilder().setKind(kind);
      int inputs =
          switch (kind) {
            case DONE, SPAWN -> 0;
            case THEN, CHECK -> 1;
            default -> random.nextInt(1, 5);
          };
      random.ints(inputs, 0, Math.max(1, v)).forEach(vertex::addInputs);
      if (kind == Vertex.Kind.DONE) {
        vertex.setOutcome(outcome(random));
      } else if (Join.hasTask(vertex.build())) {
        vertex.setTask(Script.task("task " + random.nextInt(4), task.getDepth() + 1));
      }
      if (random.nextBoolean()) {
        vertex.addPath(task.getDepth() + "." + v);
      }
    }
    return StepReport.newBuilder().setGraph(graph).build();
  }

  private static Outcome outcome(SplittableRandom random) {
    List<ByteString> values =
        List.of(
            Values.TRUE, Values.FALSE, Values.EMPTY_OPTIONAL, Values.list(List.of(Values.TRUE)));
    return random.nextInt(6) == 0
        ? Outcome.newBuilder()
            .setFailure(Failure.newBuilder().setMessage("no " + random.nextInt(9)))
            .build()
        : Outcome.newBuilder().setValue(values.get(random.nextInt(values.size()))).build();
  }
}
