package quarry.sim.stealing;

import com.google.protobuf.ByteString;
import java.util.List;
import quarry.core.job.Job;
import quarry.model.Values;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Engine;
import quarry.sim.world.Machine;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/**
 * Gives the job {@link #GAME} the graphs of a game's team, and counts what its seats do. It leaves
 * other jobs to another engine.
 */
final class TeamEngine implements Engine {
  static final JobSpec GAME = JobSpec.of(Shape.BINARY, 1, 1).withSalt(60);
  static final long STEP_MS = 600;

  private static final int SEATS = 256;
  private static final ByteString DONE = ByteString.copyFromUtf8("done");
  private static final Outcome TRUE = Outcome.newBuilder().setValue(Values.TRUE).build();

  /** Whether the captain has its guess. */
  boolean isOver;

  /** The finished steps of seats that served the peer which was the captain then. */
  long handsSteps;

  long captainsSteps;
  int captains;
  ByteString captain = ByteString.EMPTY;

  /** How many captains were told who had led before them. */
  int heirs;

  private final Engine others;

  TeamEngine(Engine others) {
    this.others = others;
  }

  @Override
  public Step step(Job job, StepOrder order, double speed, long eagerFromFuel) {
    if (!isGame(job)) {
      return others.step(job, order, speed, eagerFromFuel);
    }
    Task task = order.getTask();
    StepReport.Builder report = StepReport.newBuilder().setTasks(1);
    String body = task.getBody().toStringUtf8();
    if (task.equals(GAME.root())) {
      return new Step(report.setGraph(team(task)).build(), 0, List.of());
    } else if (body.equals("end")) {
      return new Step(report.setOutcome(GAME.answer().outcome()).build(), 0, List.of());
    }
    boolean isCheck = order.hasMaxFuel();
    if (body.equals("captain") && (order.getCut().equals(DONE) || (isOver && !isCheck))) {
      return new Step(report.setOutcome(TRUE).setCut(DONE).build(), 0, List.of());
    }
    report.getGraphBuilder().addVertices(vertex(Vertex.Kind.SPAWN, task, body));
    // All of its time is unsigned work, which a check does not repeat.
    long fuel = isCheck ? 0 : (long) (1000 * STEP_MS * FUEL_PER_US * speed);
    return new Step(report.setFuel(fuel).build(), 0, isCheck ? List.of() : List.of(order));
  }

  @Override
  public void finished(Machine machine, Job job, Step step) {
    if (!isGame(job)) {
      others.finished(machine, job, step);
    } else if (!step.ran().isEmpty()) {
      count((StepOrder) step.ran().getFirst());
    }
  }

  private void count(StepOrder order) {
    String body = order.getTask().getBody().toStringUtf8();
    if (body.startsWith("seat")) {
      handsSteps += order.getServed().equals(captain) ? 1 : 0;
    } else {
      captainsSteps++;
      if (!order.getHost().equals(captain)) {
        captains++;
        heirs += !captain.isEmpty() && order.getPredecessor().equals(captain) ? 1 : 0;
        captain = order.getHost();
      }
    }
  }

  private static boolean isGame(Job job) {
    return job.body().getRoot().equals(GAME.root());
  }

  private static Graph team(Task parent) {
    Graph.Builder graph = Graph.newBuilder();
    graph.addVerticesBuilder().setOutcome(TRUE);
    graph.addVertices(vertex(Vertex.Kind.CHECK, parent, "captain").addInputs(0));
    Vertex.Builder hands = Vertex.newBuilder().setKind(Vertex.Kind.ALL);
    for (int seat = 1; seat < SEATS; seat++) {
      hands.addInputs(graph.getVerticesCount());
      graph.addVertices(vertex(Vertex.Kind.SPAWN, parent, "seat " + seat));
    }
    graph.addVertices(hands);
    graph.addVerticesBuilder().setKind(Vertex.Kind.ANY).addInputs(1).addInputs(SEATS + 1);
    return graph.addVertices(vertex(Vertex.Kind.THEN, parent, "end").addInputs(SEATS + 2)).build();
  }

  private static Vertex.Builder vertex(Vertex.Kind kind, Task parent, String body) {
    Task.Builder task = Task.newBuilder().setBody(ByteString.copyFromUtf8(body));
    task.setDepth(parent.getDepth() + 1).setSeat(body.startsWith("seat"));
    return Vertex.newBuilder().setKind(kind).setTask(task);
  }
}
