package quarry.sim.jobs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.model.Cuts;
import quarry.model.Values;
import quarry.sim.world.Engine;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/**
 * One step as the real worker takes it: a task, then its subtree inline and depth first, until its
 * {@link Pace} cuts it. What is left is reported as a graph.
 */
final class MacroStep {
  /** Checked tasks never run inline, so they alone can make a frontier wide. */
  private static final int MAX_CHECKS_LEFT = 128;

  private static final int MAX_FRAMES = 256;

  private final StepReport.Builder report = StepReport.newBuilder();
  private final List<Vertex.Builder> vertices = new ArrayList<>();
  private final List<Node> ran = new ArrayList<>();
  private final Pace pace;
  private final long maxFuel;
  private long fuel;
  private long tasks;
  private long longestCall;
  private int frames;
  private int checksLeft;
  private boolean isCut;
  private long sparedFrom = Pace.NEVER;
  private long finishedFuel;
  private @Nullable Node begun;
  private long begunFuel;

  private MacroStep(Pace pace, long maxFuel) {
    this.pace = pace;
    this.maxFuel = maxFuel;
  }

  static Engine.Step run(StepOrder order, double speed, long eagerFromFuel) {
    Node node = Node.of(order.getTask());
    if (node == null) {
      return new Engine.Step(
          StepReport.newBuilder().setOutcome(Tasks.NO_TASK).build(), 0, List.of());
    }
    long maxFuel = order.hasMaxFuel() ? order.getMaxFuel() : Long.MAX_VALUE;
    return new MacroStep(new Pace(order, speed, eagerFromFuel), maxFuel)
        .report(node, order.getTask().getInput());
  }

  private Engine.Step report(Node node, ByteString input) {
    Expr rest = enter(node, input, Tasks.costUs(node) * Engine.FUEL_PER_US);
    if (fuel > maxFuel) {
      return new Engine.Step(report.setOutOfFuel(true).setFuel(maxFuel).build(), 0, List.of());
    } else if (rest instanceof Expr.Done(Outcome outcome)) {
      report.setOutcome(Bulk.named(node, outcome));
    } else {
      emit(rest);
      Graph.Builder graph = Graph.newBuilder();
      for (Vertex.Builder vertex : vertices) {
        graph.addVertices(
            vertex.hasOutcome()
                ? vertex.setOutcome(Bulk.named(node, vertex.getOutcome()))
                : vertex);
      }
      report.setGraph(graph).setCut(isCut ? Cuts.after(tasks) : ByteString.EMPTY);
    }
    report.setFuel(fuel).setTasks(tasks).setSpanMicros(longestCall / Engine.FUEL_PER_US);
    return new Engine.Step(report.setVouched(Tasks.vouches(node, input)).build(), begunFuel, ran);
  }

  private Expr enter(Node node, ByteString input, long cost) {
    fuel += cost;
    tasks++;
    longestCall = Math.max(longestCall, cost);
    finishedFuel = 0;
    ran.add(node);
    frames++;
    Expr rest = reduce(Tasks.run(node, input));
    frames--;
    if (!(rest instanceof Expr.Done(Outcome outcome))) {
      return new Expr.Inside(node, rest);
    }
    return outcome.hasFailure() ? new Expr.Done(named(node, outcome)) : rest;
  }

  /** Runs the node inline unless the step is cut, and otherwise gives {@code unrun}. */
  private Expr tryInline(Node node, ByteString input, Expr unrun) {
    isCut =
        isCut
            || fuel > maxFuel
            || frames >= MAX_FRAMES
            || checksLeft >= MAX_CHECKS_LEFT
            || pace.cutsBefore(tasks, fuel, unrun instanceof Expr.Spawn, sparedFrom, finishedFuel);
    if (isCut) {
      return unrun;
    }
    long cost = Tasks.costUs(node) * Engine.FUEL_PER_US;
    long cutFuel = pace.cutInside(fuel, sparedFrom);
    if (fuel + cost <= cutFuel) {
      return enter(node, input, cost);
    }
    isCut = true;
    begun = node;
    begunFuel = cutFuel - fuel;
    return unrun;
  }

  private Expr reduce(Expr expr) {
    return switch (expr) {
      case Expr.Done _, Expr.Inside _ -> expr;
      case Mesh _ -> {
        // A real worker cuts a large graph of slots within its first few cells.
        isCut = true;
        yield expr;
      }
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
    long openedFuel = fuel;
    long fuelBeforeInput = fuel;
    long sparedAbove = sparedFrom;
    for (Expr input : inputs) {
      finishedFuel = fuel - fuelBeforeInput;
      fuelBeforeInput = fuel;
      sparedFrom =
          reduced.size() + 1 < inputs.size() ? Math.min(sparedAbove, openedFuel) : sparedAbove;
      Expr next = reduce(input);
      sparedFrom = sparedAbove;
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
      case Mesh mesh -> list(mesh, mesh.ends(), new HashMap<>());
      case Expr.Inside(Node node, Expr rest) -> {
        int last = emit(rest);
        List<String> inner = List.copyOf(vertices.get(last).getPathList());
        vertices.get(last).clearPath().addPath(node.name()).addAllPath(inner);
        yield last;
      }
    };
  }

  /** Appends the cells that have no vertex yet, depth first, and then the list of them all. */
  private int list(Mesh mesh, int[] cells, Map<Integer, Integer> vertexOfCell) {
    Vertex.Builder list = vertex(Vertex.Kind.ALL);
    for (int cell : cells) {
      Integer at = vertexOfCell.get(cell);
      if (at == null) {
        int[] needs = mesh.needs(cell);
        at =
            needs.length == 0
                ? add(vertex(Vertex.Kind.SPAWN), mesh.task(cell))
                : waiting(list(mesh, needs, vertexOfCell), mesh.task(cell));
        vertexOfCell.put(cell, at);
      }
      list.addInputs(at);
    }
    return add(list);
  }

  private int waiting(int input, Node next) {
    Vertex.Kind kind = next.op() == Node.Op.CHECK ? Vertex.Kind.CHECK : Vertex.Kind.THEN;
    return add(vertex(kind).addInputs(input), next);
  }

  private int add(Vertex.Builder vertex, Node node) {
    if (node.equals(begun) && !report.hasBegun()) {
      report.setBegun(vertices.size());
    }
    if (node.op() == Node.Op.RANGE) {
      vertex.setWidth((int) (node.b() - node.a()));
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
