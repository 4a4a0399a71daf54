package quarry.runtime.oracle;

import static quarry.runtime.oracle.TaskStatics.asTask;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import quarry.api.BestMove;
import quarry.api.BranchAndBound;
import quarry.api.Form;
import quarry.api.Minimax;
import quarry.api.Solution;

/** The oracle's searches: depth first, with no tables. Any exception ends the whole search. */
@SuppressWarnings("unchecked")
final class PlainSearch {
  private PlainSearch() {}

  static Object valueOf(Form.Search<?> search) {
    return switch (search.goal) {
      case MINIMUM -> new Descent(search, 1).bestBelow(search.start);
      case MAXIMUM -> new Descent(search, -1).bestBelow(search.start);
      case SCORE -> play((Minimax<Object>) search.problem, search.start).score();
      case BEST_MOVE -> play((Minimax<Object>) search.problem, search.start);
    };
  }

  private static BestMove<Object> play(Minimax<Object> game, Object start) {
    return play(game, start, -Minimax.MAX_SCORE - 1, Minimax.MAX_SCORE + 1);
  }

  /** Alpha-beta: a score outside the window is only a bound. */
  private static BestMove<Object> play(Minimax<Object> game, Object position, int low, int high) {
    record Moves(List<Object> all, int scoreIfNone) {}
    int[] sure = asTask(() -> new int[] {game.atLeast(position), game.atMost(position)});
    Moves moves =
        asTask(() -> {
          List<Object> all = new ArrayList<>(game.moves(position));
          return new Moves(all, all.isEmpty() ? game.score(position) : 0);
        });
    int least = Math.clamp(sure[0], -Minimax.MAX_SCORE, Minimax.MAX_SCORE);
    int most = Math.clamp(sure[1], least, Minimax.MAX_SCORE);
    int best = moves.all.isEmpty() ? Math.clamp(moves.scoreIfNone, least, most) : Integer.MIN_VALUE;
    Optional<Object> bestMove = Optional.empty();
    for (int i = 0; i < moves.all.size() && best < Math.min(high, most); i++) {
      int reply = play(game, moves.all.get(i), -high, -Math.max(low, best)).score();
      if (Math.clamp(-reply, least, most) > best) {
        best = Math.clamp(-reply, least, most);
        bestMove = Optional.of(moves.all.get(i));
      }
    }
    return new BestMove<>(best, bestMove);
  }

  /** Branch and bound. Costs are multiplied by {@code sign}, so that less is better. */
  private static final class Descent {
    private record Visit(double cost, boolean isBest, List<Object> branches) {}

    private final BranchAndBound<Object> problem;
    private final int sign;
    private final List<Object> path = new ArrayList<>();
    private double bestCost;
    private Optional<Solution<Object>> best = Optional.empty();

    Descent(Form.Search<?> search, int sign) {
      problem = (BranchAndBound<Object>) search.problem;
      this.sign = sign;
      bestCost = sign * search.limit;
    }

    Object bestBelow(Object start) {
      descend(start, Double.NEGATIVE_INFINITY);
      return best;
    }

    private void descend(Object node, double floor) {
      path.add(node);
      Visit visit = asTask(() -> visit(node, floor));
      if (visit.isBest) {
        bestCost = visit.cost;
        best = Optional.of(new Solution<>(sign * visit.cost, new ArrayList<>(path)));
      }
      visit.branches.forEach(branch -> descend(branch, visit.cost));
      path.removeLast();
    }

    private Visit visit(Object node, double floor) {
      double bound = sign * problem.bound(node);
      double cost = bound >= floor ? bound : floor;
      if (cost > bestCost || (cost == bestCost && best.isPresent())) {
        return new Visit(cost, false, List.of());
      }
      return problem.isSolution(node)
          ? new Visit(cost, true, List.of())
          : new Visit(cost, false, new ArrayList<>(problem.branches(node)));
    }
  }
}
