package quarry.sim.jobs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quarry.core.tiles.Tile;
import quarry.model.Join;
import quarry.wire.Fact;
import quarry.wire.Outcome;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** Runs a synthetic job by plain recursion: no steps, no graphs, and none of the grid's code. */
public final class Oracle {
  /**
   * What a job comes to, and what that costs on a machine of speed 1.
   *
   * @param cpuUs the time of the sequential run
   * @param criticalPathUs the longest chain of tasks that the outcome rests on
   * @param proofUs the least that a second owner has to run: the tasks that the outcome rests on,
   *     with checks in place of what they vouch for
   * @param tasks how many tasks and continuations the sequential run has
   */
  public record Answer(Outcome outcome, long cpuUs, long criticalPathUs, long proofUs, long tasks) {
    /** This and a later answer, which gives the outcome and starts when this one ends. */
    private Answer then(Answer later) {
      return new Answer(
          later.outcome,
          cpuUs + later.cpuUs,
          criticalPathUs + later.criticalPathUs,
          proofUs + later.proofUs,
          tasks + later.tasks);
    }
  }

  private Oracle() {}

  /** Its outcome names no payloads. */
  static Answer solve(JobSpec spec) {
    return run(Tasks.root(spec), ByteString.EMPTY);
  }

  /** Of any task of any synthetic job, with whatever input. */
  public static Outcome outcomeOf(Task task) {
    if (task.getTile()) {
      StepReport opened = Tile.step(task);
      return opened.hasGraph()
          ? outcomeOf(Fact.newBuilder().setGraph(opened.getGraph()).build())
          : opened.getOutcome();
    }
    Node node = Node.of(task);
    return node == null ? Tasks.NO_TASK : Bulk.named(node, run(node, task.getInput()).outcome);
  }

  /** What a fact says that its task comes to. Only this uses the grid's {@link Join}. */
  public static Outcome outcomeOf(Fact fact) {
    if (!fact.hasGraph()) {
      return fact.getOutcome();
    }
    TreeMap<Integer, Task> ready = new TreeMap<>();
    Join join = new Join(fact.getGraph(), ready::put);
    while (join.result() == null) {
      Map.Entry<Integer, Task> next = ready.pollFirstEntry();
      join.resolve(next.getKey(), outcomeOf(next.getValue()));
    }
    return join.result();
  }

  private static Answer run(Node node, ByteString input) {
    long costUs = Tasks.costUs(node);
    long tasks = 1;
    Expr expr = Tasks.run(node, input);
    // A loop, because a chain can be longer than the stack is deep. Links never fail.
    while (expr instanceof Expr.Spawn(Node next) && next.op() == Node.Op.LINK) {
      costUs += Tasks.costUs(next);
      tasks++;
      expr = Tasks.run(next, ByteString.EMPTY);
    }
    Answer rest = evaluate(expr);
    Outcome outcome =
        rest.outcome.hasFailure() ? MacroStep.named(node, rest.outcome) : rest.outcome;
    return rest.then(new Answer(outcome, costUs, costUs, costUs, tasks));
  }

  private static Answer evaluate(Expr expr) {
    return switch (expr) {
      case Expr.Done(Outcome outcome) -> new Answer(outcome, 0, 0, 0, 0);
      case Expr.Spawn(Node node) -> run(node, ByteString.EMPTY);
      case Expr.Then(Expr input, Node next) -> then(evaluate(input), next);
      case Expr.Gate(Vertex.Kind kind, List<Expr> inputs) -> gate(kind, inputs);
      case Expr.Fork(Expr top, List<Node> sides) -> {
        Answer first = evaluate(top);
        Expr value = new Expr.Done(first.outcome);
        List<Expr> fed = sides.stream().<Expr>map(side -> new Expr.Then(value, side)).toList();
        yield first.then(gate(Vertex.Kind.ALL, fed));
      }
      case Mesh mesh -> mesh(mesh);
      case Expr.Inside _ -> throw new IllegalArgumentException("only steps make this");
    };
  }

  private static Answer mesh(Mesh mesh) {
    List<Answer> cells = new ArrayList<>();
    for (int cell = 0; cell < mesh.cells(); cell++) {
      cells.add(then(listOf(mesh.needs(cell), cells), mesh.task(cell)));
    }
    Answer ends = listOf(mesh.ends(), cells);
    long cpuUs = cells.stream().mapToLong(Answer::cpuUs).sum();
    long tasks = cells.stream().mapToLong(Answer::tasks).sum();
    return new Answer(ends.outcome, cpuUs, ends.criticalPathUs, cpuUs, tasks);
  }

  /** The values of some cells, which never fail, and the longest path to any. It costs nothing. */
  private static Answer listOf(int[] chosen, List<Answer> cells) {
    List<Answer> inputs = Arrays.stream(chosen).mapToObj(cells::get).toList();
    List<ByteString> values = inputs.stream().map(it -> it.outcome.getValue()).toList();
    long pathUs = inputs.stream().mapToLong(Answer::criticalPathUs).max().orElse(0);
    return new Answer(MacroStep.passed(Vertex.Kind.ALL, values).outcome(), 0, pathUs, 0, 0);
  }

  private static Answer then(Answer input, Node next) {
    if (input.outcome.hasFailure()) {
      return input;
    }
    Answer last = run(next, input.outcome.getValue());
    Answer both = input.then(last);
    return Tasks.vouches(next, input.outcome.getValue())
        ? new Answer(both.outcome, both.cpuUs, both.criticalPathUs, last.proofUs, both.tasks)
        : both;
  }

  private static Answer gate(Vertex.Kind kind, List<Expr> inputs) {
    List<ByteString> values = new ArrayList<>(inputs.size());
    long cpuUs = 0;
    long pathUs = 0;
    long proofUs = 0;
    long tasks = 0;
    for (Expr input : inputs) {
      Answer next = evaluate(input);
      cpuUs += next.cpuUs;
      pathUs = Math.max(pathUs, next.criticalPathUs);
      proofUs += next.proofUs;
      tasks += next.tasks;
      if (MacroStep.decides(kind, next.outcome)) {
        return kind == Vertex.Kind.ANY
            ? new Answer(next.outcome, cpuUs, next.criticalPathUs, next.proofUs, tasks)
            : new Answer(next.outcome, cpuUs, pathUs, proofUs, tasks);
      }
      values.add(next.outcome.getValue());
    }
    return new Answer(MacroStep.passed(kind, values).outcome(), cpuUs, pathUs, proofUs, tasks);
  }
}
