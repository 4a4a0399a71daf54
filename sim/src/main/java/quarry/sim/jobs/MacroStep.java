package quarry.sim.jobs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.model.Values;
import quarry.sim.world.Engine;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/**
 * One step as the real worker takes it: a task, then its subtree inline and depth first, until a
 * large subtree is finished, a slice of fuel is spent or a task turns out to be long. What is left
 * is reported as a graph.
 */
final class MacroStep {
  private static final long GRAIN_FUEL = Engine.SLICE_FUEL / 4;

  /** Checked tasks never run inline, so they alone can make a frontier wide. */
  private static final int MAX_CHECKS_LEFT = 128;

  private final StepReport.Builder report = StepReport.newBuilder();
  private final List<Vertex.Builder> vertices = new ArrayList<>();
  private long fuel;
  private long tasks;
  private int checksLeft;
  private boolean finishedGrain;
  private @Nullable Node begun;

  private MacroStep() {}

  static StepReport run(Task task) {
    Node node = Node.of(task);
    if (node == null) {
      Outcome failure = Tasks.failure("mistake", "not a task of this job").outcome();
      return StepReport.newBuilder().setOutcome(failure).build();
    }
    return new MacroStep().report(node, task.getInput());
  }

  private StepReport report(Node node, ByteString input) {
    Expr rest = enter(node, input, Tasks.costUs(node) * Engine.FUEL_PER_US);
    if (rest instanceof Expr.Done(Outcome outcome)) {
      report.setOutcome(outcome);
    } else {
      emit(rest);
      Graph.Builder graph = Graph.newBuilder();
      vertices.forEach(graph::addVertices);
      report.setGraph(graph);
    }
    return report.setFuel(fuel).setTasks(tasks).setVouched(Tasks.vouches(node, input)).build();
  }

  private Expr enter(Node node, ByteString input, long cost) {
    fuel += cost;
    tasks++;
    Expr rest = reduce(Tasks.run(node, input));
    if (!(rest instanceof Expr.Done(Outcome outcome))) {
      return new Expr.Inside(node, rest);
    }
    return outcome.hasFailure() ? new Expr.Done(named(node, outcome)) : rest;
  }

  /** Runs the node inline if the slice allows, and otherwise gives {@code unrun}. */
  private Expr tryInline(Node node, ByteString input, Expr unrun) {
    if (begun != null
        || finishedGrain
        || fuel >= Engine.SLICE_FUEL
        || checksLeft >= MAX_CHECKS_LEFT) {
      return unrun;
    }
    long cost = Tasks.costUs(node) * Engine.FUEL_PER_US;
    if (cost <= Engine.BEGUN_FUEL) {
      return enter(node, input, cost);
    }
    begun = node;
    return unrun;
  }

  private Expr reduce(Expr expr) {
    return switch (expr) {
      case Expr.Done _, Expr.Inside _ -> expr;
      case Expr.Spawn(Node node) -> tryInline(node, ByteString.EMPTY, expr);
      case Expr.Then then when then.next().op() == Node.Op.CHECK -> {
        checksLeft++;
        yield expr;
      }
      case Expr.Then(Expr input, Node next) -> then(reduce(input), next);
      case Expr.Gate(Vertex.Kind kind, List<Expr> inputs) -> gate(kind, inputs);
      case Expr.Fork(Expr top, List<Node> sides) -> fork(reduce(top), sides);
    };
  }

  private Expr then(Expr input, Node next) {
    Expr waiting = new Expr.Then(input, next);
    if (input instanceof Expr.Done(Outcome outcome)) {
      return outcome.hasFailure() ? input : tryInline(next, outcome.getValue(), waiting);
    }
    return waiting;
  }

  private Expr fork(Expr top, List<Node> sides) {
    if (!(top instanceof Expr.Done)) {
      return new Expr.Fork(top, sides);
    }
    return gate(Vertex.Kind.ALL, sides.stream().<Expr>map(s -> new Expr.Then(top, s)).toList());
  }

  private Expr gate(Vertex.Kind kind, List<Expr> inputs) {
    List<Expr> reduced = new ArrayList<>(inputs.size());
    List<ByteString> values = new ArrayList<>(inputs.size());
    long fuelBeforeInput = fuel;
    for (Expr input : inputs) {
      finishedGrain |= fuel - fuelBeforeInput >= GRAIN_FUEL;
      fuelBeforeInput = fuel;
      Expr next = reduce(input);
      reduced.add(next);
      if (next instanceof Expr.Done(Outcome outcome)) {
        if (decides(kind, outcome)) {
          return next;
        }
        values.add(outcome.getValue());
      }
    }
    return values.size() < inputs.size() ? new Expr.Gate(kind, reduced) : passed(kind, values);
  }

  /** Whether an input ends its gate, given that none to its left did. Searches never fail. */
  static boolean decides(Vertex.Kind kind, Outcome input) {
    return switch (kind) {
      case ANY -> input.getValue().equals(Values.TRUE);
      case FIRST -> !input.getValue().equals(Values.EMPTY_OPTIONAL);
      default -> input.hasFailure();
    };
  }

  /** The value of a gate that no input ended early. */
  static Expr.Done passed(Vertex.Kind kind, List<ByteString> values) {
    return Expr.value(
        switch (kind) {
          case ANY -> Values.FALSE;
          case FIRST -> Values.EMPTY_OPTIONAL;
          case CONCAT -> Values.concat(values);
          default -> Values.list(values);
        });
  }

  static Outcome named(Node node, Outcome failed) {
    Outcome.Builder outcome = failed.toBuilder();
    outcome.getFailureBuilder().clearPath().addPath(node.name());
    outcome.getFailureBuilder().addAllPath(failed.getFailure().getPathList());
    return outcome.build();
  }

  /** Appends the expression's vertices, and gives the index of the last. */
  private int emit(Expr expr) {
    return switch (expr) {
      case Expr.Done(Outcome outcome) -> add(vertex(Vertex.Kind.DONE).setOutcome(outcome));
      case Expr.Spawn(Node node) -> add(vertex(Vertex.Kind.SPAWN), node);
      case Expr.Then(Expr input, Node next) -> waiting(emit(input), next);
      case Expr.Gate(Vertex.Kind kind, List<Expr> inputs) -> {
        Vertex.Builder gate = vertex(kind);
        inputs.forEach(input -> gate.addInputs(emit(input)));
        yield add(gate);
      }
      case Expr.Fork(Expr top, List<Node> sides) -> {
        int shared = emit(top);
        Vertex.Builder gate = vertex(Vertex.Kind.ALL);
        sides.forEach(side -> gate.addInputs(waiting(shared, side)));
        yield add(gate);
      }
      case Expr.Inside(Node node, Expr rest) -> {
        int last = emit(rest);
        List<String> inner = List.copyOf(vertices.get(last).getPathList());
        vertices.get(last).clearPath().addPath(node.name()).addAllPath(inner);
        yield last;
      }
    };
  }

  private int waiting(int input, Node next) {
    Vertex.Kind kind = next.op() == Node.Op.CHECK ? Vertex.Kind.CHECK : Vertex.Kind.THEN;
    return add(vertex(kind).addInputs(input), next);
  }

  private int add(Vertex.Builder vertex, Node node) {
    if (node.equals(begun)) {
      report.setBegun(vertices.size());
    }
    return add(vertex.setTask(node.task()));
  }

  private int add(Vertex.Builder vertex) {
    vertices.add(vertex);
    return vertices.size() - 1;
  }

  private static Vertex.Builder vertex(Vertex.Kind kind) {
    return Vertex.newBuilder().setKind(kind);
  }
}
