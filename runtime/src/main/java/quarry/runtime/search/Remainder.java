package quarry.runtime.search;

import java.util.ArrayList;
import java.util.List;
import quarry.wire.SearchTask;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/** Writes what a probe leaves to do when it is cut: the moves on and to the right of its line. */
final class Remainder {
  private static final int MAX_TASKS_PER_PLY = 8;

  private Remainder() {}

  static StepReport.Builder of(List<Ply> line, SearchStep step) {
    GraphWriter graph = new GraphWriter(step.engine);
    int below = -1;
    for (int level = line.size() - 1; level >= 0; level--) {
      Ply ply = line.get(level);
      List<Integer> inputs = new ArrayList<>();
      int next = ply.move;
      if (below >= 0) {
        SearchTask.Builder negation = probe(step, ply.position, ply.above, level);
        inputs.add(graph.waiting(Vertex.Kind.THEN, below, negation.setNegate(negation.getProbe())));
        next++;
      }
      for (int tasks = MAX_TASKS_PER_PLY; next < ply.end; tasks--) {
        int end = next + (tasks > 2 ? 1 : Math.ceilDiv(ply.end - next, tasks));
        SearchTask.Builder part = probe(step, ply.position, ply.above, level);
        part.getProbeBuilder().setFrom(next).setTo(end);
        // A host runs its deepest task next, and lends its shallowest.
        inputs.add(graph.spawn(part, level + (below < 0 && next == ply.move ? 2 : 1)));
        next = end;
      }
      if (ply.move == 0) {
        // The younger moves wait for the eldest, which most often makes them needless.
        inputs = new ArrayList<>(List.of(graph.inTurn(inputs)));
      }
      inputs.addFirst(graph.done(ply.failure == null ? step.engine.outcome(false) : ply.failure));
      below = graph.inTurn(inputs);
    }
    int[] moves = line.stream().mapToInt(ply -> ply.move).toArray();
    return graph.report().setCut(Paths.wire(moves).toByteString());
  }

  /** Asks about a position that is so many moves below the step's own. */
  private static SearchTask.Builder probe(SearchStep step, Object position, int above, int level) {
    SearchTask.Probe own = step.task.getProbe();
    SearchTask.Builder task = step.from(position);
    task.getProbeBuilder()
        .setAbove(above)
        .setPly(own.getPly() + level)
        .setBias(own.getBias())
        .setLight(own.getLight());
    return task;
  }
}
