package quarry.runtime.search;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.api.Attempt;
import quarry.api.BestMove;
import quarry.api.Minimax;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.search.Fixpoint.Verdict;
import quarry.wire.SearchTask;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * Closes in on a game's score with probes, each of which asks whether it is above some number. Then
 * it probes the moves in order, if the first that gets that score is wanted.
 *
 * <p>Play that can only go round in circles counts as a draw. The search fails if that alone gives
 * the score, so that neither player can force it.
 *
 * <p>A probe that is {@link Probing#UNKNOWN} is asked again with positions that fail as wins for
 * the player who needs more than 0, and then as losses. If the answers differ, the search fails.
 * That is tried first with <i>light</i> probes, in which a heavy visit fails too. So a position on
 * which the answer does not depend is not run to its end.
 *
 * <p>A probe that gives no truth was too long for one core, and is left to a {@link Conference}.
 */
final class Narrowing {
  private final SearchStep step;
  private final Engine engine;
  private final Calls calls;
  private final Minimax<Object> game;
  private final StepOrder order;
  private final SearchTask.Narrow.Builder round;
  private Thresholds thresholds = new Thresholds(-Visit.BEYOND, Visit.BEYOND);

  Narrowing(SearchStep step, Minimax<Object> game, StepOrder order) {
    this.order = order;
    this.step = step;
    this.game = game;
    engine = step.engine;
    calls = step.calls;
    round = step.task.getNarrow().toBuilder();
  }

  StepReport.Builder run() {
    Visit root = new Visit(game, step);
    Object start = step.start();
    boolean isMoveFound = false;
    if (!root.bounds(start)) {
      return failure(root);
    } else if (root.isLimitABound && !step.task.getCapped() && !step.task.getWasCapped()) {
      return passTo(step.task.toBuilder().setCapped(true));
    }
    thresholds = new Thresholds(root.least, root.most);
    if (!round.getProbed()) {
      round.setLeast(root.least).setMost(root.most).setProbed(true);
    } else {
      SearchTask.Probe asked = question();
      int bias = round.getBias();
      boolean wasLight = round.getLight();
      round.clearBias().clearLight();
      Object heard = engine.hasInput() ? engine.input() : null;
      if (heard instanceof Attempt<?> attempt) {
        if (attempt.failed()) {
          round.setLight(true);
          return probe(1);
        }
        heard = attempt.value();
      }
      boolean isForced = Objects.equals(heard, asked.getAbove() >= 0);
      boolean isOpen = heard == null || (bias < 0 && !isForced);
      if (bias > 0 && isForced) {
        round.setLight(wasLight);
        return probe(-1);
      } else if (wasLight && isOpen) {
        return probe(1);
      } else if (isOpen && isAtTheLimit(asked)) {
        // Only a score that can be forced counts as beyond the limit.
        isMoveFound = hear(asked.getAbove() < 0);
      } else if (bias < 0 && !isForced) {
        return Trace.begin(step, root, asked).setFuel(calls.fuel);
      } else if (heard == null) {
        StepReport.Builder trouble = takeAsDraw(asked, start, bias);
        if (trouble != null) {
          return trouble;
        }
        isMoveFound = asked.getTo() > 0 && hear(asked.getAbove() < 0);
      } else if (heard instanceof Boolean isAbove) {
        isMoveFound = hear(isAbove);
      } else {
        return step.task.getAlone() ? probe(0) : confer();
      }
    }
    int rank = round.getLeast();
    int score = root.rankOf(rank);
    if (rank < round.getMost()) {
      return probe(0);
    } else if (Math.abs(score) == Visit.BEYOND) {
      return beyondTheLimit(score);
    } else if (!round.getWantsMove()) {
      return report().setOutcome(engine.outcome(score));
    } else if (!root.moves(start)) {
      return failure(root);
    }
    int move = round.getMove();
    // One move must get the score, unless the position only has it from its bound.
    int doubtful = rank > root.least ? root.moves.length - 1 : root.moves.length;
    if (!isMoveFound && move < doubtful) {
      return probe(0);
    }
    move = move == root.moves.length ? 0 : move;
    Optional<Object> next = Optional.empty();
    if (move >= 0 && move < root.moves.length) {
      List<Object> line = List.of(start, root.moves[move]);
      next =
          Optional.ofNullable(
              step.path(line, new int[] {move}, (_, position) -> game.moves(position)).getLast());
    }
    return report().setOutcome(step.answer(new BestMove<>(score, next)));
  }

  private static boolean isAtTheLimit(SearchTask.Probe asked) {
    return asked.getAbove() == Minimax.MAX_SCORE || asked.getAbove() == -Visit.BEYOND;
  }

  /** The whole search shows it again, since its rounds depend on whether it had a team. */
  private StepReport.Builder beyondTheLimit(int score) {
    SearchTask.Builder whole = step.task.toBuilder().clearNarrow();
    whole.getNarrowBuilder().setWantsMove(round.getWantsMove());
    if (whole.getCapped()) {
      // Its ranks have the loser pass over a loss of exactly the limit.
      return passTo(whole.clearCapped().clearOrigin().setWasCapped(true));
    }
    TaskFailure failure =
        TaskFailure.mistake(
            "the game's score is %s1,000,000,000 (Minimax.MAX_SCORE): give smaller scores"
                .formatted(score > 0 ? "above " : "below -"));
    return report().setOutcome(engine.failure(failure, game, whole.build()));
  }

  /** What is asked next, and so in the round after that, what was asked. */
  private SearchTask.Probe question() {
    SearchTask.Probe.Builder probe = SearchTask.Probe.newBuilder();
    if (round.getLeast() < round.getMost()) {
      return probe.setAbove(threshold()).build();
    }
    int move = round.getMove();
    return probe.setAbove(round.getLeast() - 1).setFrom(move).setTo(move + 1).build();
  }

  /** Takes the answer, and says whether it has found the best move. */
  private boolean hear(boolean isAbove) {
    if (round.getLeast() == round.getMost()) {
      round.setMove(round.getMove() + (isAbove ? 0 : 1));
      return isAbove;
    } else if (isAbove) {
      round.setLeast(threshold() + 1);
    } else {
      round.setMost(threshold());
    }
    return false;
  }

  /** Narrows the score by an endless probe. Gives the step's report if that is no draw. */
  private StepReport.@Nullable Builder takeAsDraw(SearchTask.Probe asked, Object start, int bias) {
    Probing.validate(asked);
    Visit visit = new Visit(game, step);
    Timer timer = new Timer(step, order);
    BooleanSupplier isSpent = timer.beginCircuit();
    CyclicProbe circuit =
        new CyclicProbe(step, visit, 1, () -> isSpent.getAsBoolean() && order.hasMaxFuel());
    Verdict verdict = circuit.retrace(start, asked);
    step.memory.staked(timer.stake);
    if (verdict == Verdict.STOPPED) {
      return StepReport.newBuilder().setOutOfFuel(true).setFuel(calls.fuel);
    }
    boolean isDraw = !circuit.root().isResolved && !circuit.dependsOnDepth();
    if (!isDraw && bias == 0) {
      return probe(1);
    }
    boolean bordersOnDraw = false;
    if (asked.getTo() == 0 && asked.getAbove() >= 0) {
      round.setMost(Math.max(round.getLeast(), circuit.nearestAlike()));
      bordersOnDraw = round.getMost() == 0;
    } else if (asked.getTo() == 0) {
      round.setLeast(Math.min(round.getMost(), circuit.nearestAlike() + 1));
      bordersOnDraw = round.getLeast() == 0;
    }
    if (!isDraw || (bordersOnDraw && round.getDrawn())) {
      calls.begin();
      throw TaskFailure.limit(
          "the score depends on a line of more than 1,000 moves: if positions can repeat, count"
              + " the moves in the position and end the game at some number");
    }
    round.setDrawn(round.getDrawn() || bordersOnDraw);
    return null;
  }

  private int threshold() {
    return thresholds.within(round.getLeast(), round.getMost());
  }

  private StepReport.Builder confer() {
    SearchTask.Builder task = step.task.toBuilder();
    if (task.getOrigin() == 0) {
      task.setOrigin(2L * engine.depth() + (round.getWantsMove() ? 2 : 1));
    }
    return passTo(task.setConfer(SearchTask.Confer.newBuilder().setRound(round)));
  }

  private StepReport.Builder passTo(SearchTask.Builder task) {
    GraphWriter graph = new GraphWriter(engine);
    graph.spawn(task, 1);
    return report().mergeFrom(graph.report().build());
  }

  private StepReport.Builder probe(int bias) {
    boolean wantsTeam = bias == 0 && !step.task.getAlone();
    if (wantsTeam && step.task.getOrigin() != 0) {
      return confer();
    }
    GraphWriter graph = new GraphWriter(engine);
    SearchTask.Probe.Builder asked =
        question().toBuilder().setTrial(wantsTeam).setBias(bias).setLight(round.getLight());
    int isAbove = graph.spawn(step.task.toBuilder().setProbe(asked), 1);
    SearchTask.Builder next = step.task.toBuilder().setNarrow(round.setBias(bias));
    if (bias == 0) {
      graph.afterAttempt(isAbove, next);
    } else {
      graph.afterProbe(isAbove, next);
    }
    return report().mergeFrom(graph.report().build());
  }

  private StepReport.Builder failure(Visit root) {
    return report().setOutcome(root.failure(engine, step.task));
  }

  private StepReport.Builder report() {
    StepReport.Builder report = StepReport.newBuilder().setFuel(calls.fuel);
    return round.getProbed() ? showing(report, step, round.getLeast(), round.getMost()) : report;
  }

  /** Adds the range of the score, for people to read. */
  static StepReport.Builder showing(
      StepReport.Builder report, SearchStep step, int least, int most) {
    if (least > -Visit.BEYOND || most < Visit.BEYOND) {
      String range =
          least == most
              ? String.valueOf(Math.clamp(least, -Minimax.MAX_SCORE, Minimax.MAX_SCORE))
              : least == -Visit.BEYOND
                  ? "at most " + most
                  : most == Visit.BEYOND ? "at least " + least : least + " to " + most;
      report
          .getLeadBuilder()
          .setSearch(step.named().add(step.task.getStart()).hash().a())
          .setRank((double) most - least)
          .setText("a score of " + range);
    }
    return report;
  }
}
