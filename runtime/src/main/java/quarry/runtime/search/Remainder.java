package quarry.runtime.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import quarry.wire.ProbeCut;
import quarry.wire.ProbeCut.Favourite;
import quarry.wire.SearchTask;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/** Writes what a probe leaves to do when it is cut: the moves on and to the right of its line. */
final class Remainder {
  private static final int MAX_TASKS_PER_PLY = 8;

  /** Once so many of a position's moves have failed, the rest most likely will, whoever plays. */
  private static final int HOPEFUL_MOVES = Integer.getInteger("hope", 3);

  private Remainder() {}

  /** Has no moves for bytes that name no cut, or too long a one. */
  static ProbeCut parseCut(ByteString wire, int maxPlies) {
    try {
      ProbeCut cut = ProbeCut.parseFrom(wire);
      boolean isValid =
          cut.getMovesCount() <= maxPlies && cut.getFavourite() != Favourite.UNRECOGNIZED;
      return isValid ? cut : ProbeCut.getDefaultInstance();
    } catch (InvalidProtocolBufferException e) {
      return ProbeCut.getDefaultInstance();
    }
  }

  static StepReport.Builder of(List<Ply> line, Favourite favourite, SearchStep step) {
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
      boolean isFirsts = (step.task.getProbe().getPly() + level) % 2 == 0;
      Favourite other = isFirsts ? Favourite.SECOND_PLAYER : Favourite.FIRST_PLAYER;
      boolean needsAll = favourite == other || ply.move >= HOPEFUL_MOVES;
      for (int tasks = needsAll ? MAX_TASKS_PER_PLY : 2 - inputs.size(); next < ply.end; tasks--) {
        int end = next + (tasks > 2 || inputs.isEmpty() ? 1 : Math.ceilDiv(ply.end - next, tasks));
        SearchTask.Builder part = probe(step, ply.position, ply.above, level);
        part.getProbeBuilder().setFrom(next).setTo(end);
        // A host runs its deepest task next, and lends its shallowest.
        inputs.add(graph.spawn(part, level + (below < 0 && next == ply.move ? 2 : 1)));
        next = end;
      }
      if (!needsAll) {
        // The younger moves are one task, which is split with what is known when its turn comes.
        inputs = new ArrayList<>(List.of(graph.inTurn(inputs)));
      }
      inputs.addFirst(graph.done(ply.failure == null ? step.engine.outcome(false) : ply.failure));
      below = graph.inTurn(inputs);
    }
    ProbeCut.Builder cut = ProbeCut.newBuilder().setFavourite(favourite);
    line.forEach(ply -> cut.addMoves(ply.move));
    return graph.report().setCut(cut.build().toByteString());
  }

  /** Asks about a position that is so many moves below the step's own. */
  static SearchTask.Builder probe(SearchStep step, Object position, int above, int level) {
    int ply = step.task.getProbe().getPly() + level;
    return SearchTask.newBuilder()
        .setStart(step.calls.bytesOf(position))
        .setProbe(SearchTask.Probe.newBuilder().setAbove(above).setPly(ply));
  }
}
