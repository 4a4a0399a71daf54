package quarry.runtime.search;

import java.util.Random;
import quarry.api.Minimax;
import quarry.model.Malformed;
import quarry.wire.SearchTask;
import quarry.wire.StepReport;

/**
 * Finds the failure to report, once a probe has turned out to depend on one. From each position it
 * takes the first move whose answer depends on one too, which one biased probe of that move tells.
 */
final class Trace {
  /** Further down it may be going round a cycle, so it starts at another move at each ply. */
  private static final int PLAIN_PLIES = 64;

  private Trace() {}

  /** For a probe of the game's first position. */
  static StepReport.Builder begin(SearchStep step, Visit root, SearchTask.Probe asked) {
    return asked.getTo() > 0 && root.moves(step.start())
        ? below(step, root.moves[asked.getFrom()], asked)
        : spawn(step, step.task.toBuilder().setTrace(asked));
  }

  static StepReport.Builder run(SearchStep step, Minimax<Object> game) {
    return next(step, new Visit(game, step)).setFuel(step.calls.fuel);
  }

  private static StepReport.Builder next(SearchStep step, Visit visit) {
    SearchTask.Probe asked = step.task.getTrace();
    Probing.validate(asked);
    Object position = step.start();
    if (!visit.bounds(position) || !visit.moves(position)) {
      SearchTask shows = step.task.toBuilder().setTrace(asked.toBuilder().clearPly()).build();
      return StepReport.newBuilder().setOutcome(visit.failure(step.engine, shows));
    }
    // The mover gets the benefit of the doubt. One who needs no more than 0 may also play for ever.
    boolean hasToForce = asked.getAbove() >= 0;
    boolean isFound =
        asked.getTo() > 0
            && (step.engine.hasInput() ? Boolean.TRUE.equals(step.engine.input()) : !hasToForce);
    int turn = isFound ? asked.getFrom() : asked.getTo();
    Malformed.unless(turn < visit.moves.length, "a probe depends on no failure");
    int first = asked.getPly() < PLAIN_PLIES ? 0 : new Random(asked.getPly()).nextInt();
    int move = Math.floorMod((long) first + turn, visit.moves.length);
    if (isFound || turn == visit.moves.length - 1) {
      return below(step, visit.moves[move], asked);
    }
    GraphWriter graph = new GraphWriter(step.engine);
    SearchTask.Probe.Builder biased = asked.toBuilder().setBias(hasToForce ? 1 : -1);
    biased.setFrom(move).setTo(move + 1);
    int isAbove = graph.spawn(step.task.toBuilder().setProbe(biased), 1);
    graph.afterProbe(
        isAbove, step.task.toBuilder().setTrace(asked.toBuilder().setFrom(turn).setTo(turn + 1)));
    return graph.report();
  }

  private static StepReport.Builder below(SearchStep step, Object move, SearchTask.Probe asked) {
    SearchTask.Builder task = step.from(move);
    task.getTraceBuilder().setAbove(-asked.getAbove() - 1).setPly(asked.getPly() + 1);
    return spawn(step, task);
  }

  private static StepReport.Builder spawn(SearchStep step, SearchTask.Builder task) {
    GraphWriter graph = new GraphWriter(step.engine);
    graph.spawn(task, 1);
    return graph.report();
  }
}
