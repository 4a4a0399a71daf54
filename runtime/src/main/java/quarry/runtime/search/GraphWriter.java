package quarry.runtime.search;

import java.util.List;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.SearchTask;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/**
 * Writes the graph that a search's step leaves. Each method adds a vertex, and gives its number.
 */
final class GraphWriter {
  private final Engine engine;
  private final Graph.Builder graph = Graph.newBuilder();

  GraphWriter(Engine engine) {
    this.engine = engine;
  }

  int done(Outcome outcome) {
    return add(Vertex.newBuilder().setKind(Vertex.Kind.DONE).setOutcome(outcome));
  }

  int spawn(SearchTask.Builder task, int deeper) {
    return add(
        Vertex.newBuilder().setKind(Vertex.Kind.SPAWN).setTask(engine.task(task.build(), deeper)));
  }

  /** A hand's. */
  int seat(SearchTask.Builder task) {
    int seat = spawn(task, 1);
    graph.getVerticesBuilder(seat).getTaskBuilder().setSeat(true);
    return seat;
  }

  int gate(Vertex.Kind kind, List<Integer> inputs) {
    return add(Vertex.newBuilder().setKind(kind).addAllInputs(inputs));
  }

  /** An ANY whose other inputs do not start until the first has its outcome. */
  int inTurn(List<Integer> inputs) {
    return add(Vertex.newBuilder().setKind(Vertex.Kind.ANY).addAllInputs(inputs).setInTurn(true));
  }

  int waiting(Vertex.Kind kind, int input, SearchTask.Builder task) {
    return add(
        Vertex.newBuilder().setKind(kind).addInputs(input).setTask(engine.task(task.build(), 1)));
  }

  /** A THEN that also runs if its input is endless. */
  void afterProbe(int input, SearchTask.Builder task) {
    graph.getVerticesBuilder(waiting(Vertex.Kind.THEN, input, task)).setTakesEndless(true);
  }

  /** The same, with the outcome of a probe that has no bias as an {@link quarry.api.Attempt}. */
  void afterAttempt(int input, SearchTask.Builder task) {
    afterProbe(gate(Vertex.Kind.ATTEMPT, List.of(input)), task);
  }

  /** A THEN that runs whatever becomes of its input. */
  void afterAnything(int input, SearchTask.Builder task) {
    int then = waiting(Vertex.Kind.THEN, input, task);
    graph.getVerticesBuilder(then).setTakesEndless(true).setTakesFailures(true);
  }

  StepReport.Builder report() {
    return StepReport.newBuilder().setGraph(graph);
  }

  private int add(Vertex.Builder vertex) {
    return graph.addVertices(vertex).getVerticesCount() - 1;
  }
}
