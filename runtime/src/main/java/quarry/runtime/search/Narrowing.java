package quarry.runtime.search;

import java.util.Optional;
import quarry.api.BestMove;
import quarry.api.Minimax;
import quarry.model.Malformed;
import quarry.wire.SearchTask;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/**
 * Closes in on a game's score with probes, each of which asks whether it is above some number. Then
 * it probes the moves in order, if the first that gets that score is wanted.
 */
final class Narrowing {
  /** In a range this narrow the author's bounds prune, so probes near its ends are cheap. */
  private static final int NARROW = 64;

  private final SearchStep step;
  private final Engine engine;
  private final Calls calls;
  private final Minimax<Object> game;
  private final SearchTask.Narrow.Builder round;

  Narrowing(SearchStep step, Minimax<Object> game) {
    this.step = step;
    this.game = game;
    engine = step.engine;
    calls = step.calls;
    round = step.task.getNarrow().toBuilder();
  }

  StepReport.Builder run() {
    Visit root = new Visit(game, calls);
    Object start = step.start();
    boolean isMoveFound = false;
    if (!root.bounds(start, 0)) {
      return failure(root);
    } else if (!round.getProbed()) {
      round.setLeast(root.least).setMost(root.most).setProbed(true);
    } else if (!(engine.input() instanceof Boolean isAbove)) {
      throw new Malformed("a probe gave no truth");
    } else if (round.getLeast() == round.getMost()) {
      isMoveFound = isAbove;
      round.setMove(round.getMove() + (isAbove ? 0 : 1));
    } else if (isAbove) {
      round.setLeast(threshold() + 1);
    } else {
      round.setMost(threshold());
    }
    int score = round.getLeast();
    if (score < round.getMost()) {
      return probe(SearchTask.Probe.newBuilder().setAbove(threshold()));
    } else if (!round.getWantsMove()) {
      return report().setOutcome(engine.outcome(score));
    } else if (!root.moves(start)) {
      return failure(root);
    }
    int move = round.getMove();
    if (!isMoveFound && score > root.least && move + 1 < root.moves.length) {
      return probe(SearchTask.Probe.newBuilder().setAbove(score - 1).setFrom(move).setTo(move + 1));
    }
    calls.begin();
    Optional<Object> next =
        move >= 0 && move < root.moves.length
            ? Optional.ofNullable(calls.open(root.moves[move]))
            : Optional.empty();
    return report().setOutcome(engine.outcome(new BestMove<>(score, next)));
  }

  /** At least the least score, and below the most. */
  private int threshold() {
    long least = round.getLeast();
    long most = round.getMost();
    long middle = least + (most - least) / 2;
    if (most - least <= NARROW) {
      return (int) (middle <= 0 ? Math.min(middle, least / 2) : Math.max(middle, most / 2));
    }
    // Most scores are far from the ends of a wide range, so the search goes outwards from 0.
    return (int)
        (least > 0
            ? Math.min(middle, 2 * least + NARROW / 4)
            : most <= 0 ? Math.max(middle, 2 * most - NARROW / 4) : 0);
  }

  private StepReport.Builder probe(SearchTask.Probe.Builder probe) {
    Sketch graph = new Sketch(engine);
    int isAbove = graph.spawn(step.task.toBuilder().setProbe(probe), 1);
    graph.waiting(Vertex.Kind.THEN, isAbove, step.task.toBuilder().setNarrow(round));
    return report().mergeFrom(graph.report().build());
  }

  private StepReport.Builder failure(Visit root) {
    return report().setOutcome(root.failure(engine, step.task));
  }

  private StepReport.Builder report() {
    StepReport.Builder report = StepReport.newBuilder().setFuel(calls.fuel);
    int least = round.getLeast();
    int most = round.getMost();
    if (round.getProbed() && (least > -Minimax.MAX_SCORE || most < Minimax.MAX_SCORE)) {
      String range =
          least == most
              ? String.valueOf(least)
              : least == -Minimax.MAX_SCORE
                  ? "at most " + most
                  : most == Minimax.MAX_SCORE ? "at least " + least : least + " to " + most;
      report
          .getLeadBuilder()
          .setSearch(step.named().add(step.task.getStart()).hash().a())
          .setRank((double) most - least)
          .setText("a score of " + range);
    }
    return report;
  }
}
