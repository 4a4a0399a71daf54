package quarry.runtime.search;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Finds what a recursion with a limit on depth gives, where walking it would go round in circles.
 * It asks for inputs in the recursion's order, but opens each goal once: a goal on a cycle waits,
 * and an {@code any} goes on to its next input meanwhile. That is the least fixed point, which the
 * recursion reaches if some proof of it is low enough for the limit.
 */
public final class Fixpoint {
  /** What became of the root. */
  public enum Verdict {
    /** It has its outcome. */
    RESOLVED,
    /** It has none at any depth. */
    ENDLESS,
    /** It has none within the limit. */
    TOO_DEEP,
    /** It has met the limit, or found too high a proof. There may be a lower one. */
    UNSURE,
    STOPPED
  }

  private enum Manner {
    /** It gives up where it meets the limit. */
    HASTY,
    /** It looks for shorter ways to what seems too deep. */
    PATIENT,
    /** It also asks for every input of an {@code any}, so as to find the lowest proofs. */
    THOROUGH
  }

  private final Goal root;
  private final int levels;
  private final BooleanSupplier stops;
  private final Manner manner;
  private final boolean isThorough;

  private final ArrayDeque<Goal> agenda = new ArrayDeque<>();
  private final ArrayDeque<Goal> news = new ArrayDeque<>();

  /** All goals that were asked for. Unless it is thorough, the resolved ones drop out. */
  private final List<Goal> goals = new ArrayList<>();

  private int tidyAt = 1024;

  private Fixpoint(Goal root, int levels, BooleanSupplier stops, Manner manner) {
    this.root = root;
    this.levels = levels;
    this.stops = stops;
    this.manner = manner;
    isThorough = manner == Manner.THOROUGH;
  }

  /** For a root that needs no call more than so many levels below it. */
  public static Verdict attempt(Goal root, int levels, BooleanSupplier stops) {
    return new Fixpoint(root, levels, stops, Manner.HASTY).run();
  }

  /** Looks for any proof, with calls up to so many levels below the root. */
  static Verdict explore(Goal root, int levels, BooleanSupplier stops) {
    return new Fixpoint(root, levels, stops, Manner.PATIENT).run();
  }

  /**
   * Never gives {@link Verdict#UNSURE}.
   *
   * @param roots makes a new root, and is told whether its goals may take outcomes from a table
   */
  public static Verdict solve(Function<Boolean, Goal> roots, int levels, BooleanSupplier stops) {
    Verdict first = explore(roots.apply(true), levels, stops);
    return first == Verdict.UNSURE
        ? new Fixpoint(roots.apply(false), levels, stops, Manner.THOROUGH).run()
        : first;
  }

  private Verdict run() {
    reach(root, 0);
    do {
      while (!agenda.isEmpty()) {
        Goal goal = agenda.pop();
        if (goal.isOpen || !goal.isCall() || goal.depth <= levels) {
          advance(goal);
        } else if (manner == Manner.HASTY) {
          return Verdict.UNSURE;
        }
        while (!news.isEmpty()) {
          spread(news.pop());
        }
        if (stops.getAsBoolean()) {
          return Verdict.STOPPED;
        }
      }
    } while (findsShorterWays());
    if (isThorough) {
      lowerHeights();
    }
    keepEndless();
    if (!root.isResolved) {
      return root.isCutOff ? Verdict.TOO_DEEP : Verdict.ENDLESS;
    }
    return root.height <= levels
        ? Verdict.RESOLVED
        : isThorough ? Verdict.TOO_DEEP : Verdict.UNSURE;
  }

  private void reach(Goal goal, int depth) {
    if (goal.depth == Integer.MAX_VALUE) {
      goals.add(goal);
    }
    if (!goal.isOpen && depth < goal.depth) {
      goal.depth = depth;
      agenda.push(goal);
    }
    if (goals.size() > tidyAt && !isThorough) {
      goals.removeIf(it -> it.isResolved);
      tidyAt = 2 * goals.size() + 1024;
    }
  }

  private void advance(Goal goal) {
    if (!goal.isOpen) {
      goal.isOpen = true;
      if (goal.open()) {
        resolve(goal);
        return;
      }
    }
    int next = goal.inputs.size();
    if (next == goal.width || (goal.isResolved && !(isThorough && goal.isAny()))) {
      return;
    } else if (goal.isAny()) {
      agenda.push(goal);
    } else if (next > goal.given) {
      return;
    }
    Goal input = goal.input(next);
    goal.inputs = Goal.with(goal.inputs, input);
    if (isThorough || !input.isResolved) {
      input.users = Goal.with(input.users, goal);
    }
    if (input.isResolved) {
      give(goal, input);
    } else {
      reach(input, goal.depth + step(goal));
    }
  }

  private void give(Goal goal, Goal input) {
    if (goal.isResolved) {
      return;
    } else if (!goal.isAny()) {
      goal.given++;
      if (!take(goal, input)) {
        agenda.push(goal);
      }
    } else if (goal.isDecidedBy(input)) {
      take(goal, input);
    } else if (++goal.given == goal.width) {
      for (Goal each : goal.inputs) {
        take(goal, each);
      }
    }
  }

  private boolean take(Goal goal, Goal input) {
    goal.height = Math.max(goal.height, input.height + step(goal));
    if (goal.take(input)) {
      resolve(goal);
    }
    return goal.isResolved;
  }

  private void resolve(Goal goal) {
    goal.isResolved = true;
    news.push(goal);
  }

  private void spread(Goal goal) {
    goal.users.forEach(user -> give(user, goal));
    if (!isThorough) {
      goal.keep();
      goal.inputs = List.of();
      goal.users = List.of();
    }
  }

  /** A call that seemed too deep may be near the root by another way. Puts those on the agenda. */
  private boolean findsShorterWays() {
    if (goals.stream().allMatch(goal -> goal.isOpen)) {
      return false;
    }
    int far = Integer.MAX_VALUE - 2;
    goals.forEach(goal -> goal.depth = far);
    root.depth = 0;
    ArrayDeque<Goal> nearest = new ArrayDeque<>(List.of(root));
    while (!nearest.isEmpty()) {
      Goal goal = nearest.pop();
      if (!goal.isOpen && goal.depth <= levels) {
        agenda.addLast(goal);
      }
      for (Goal input : goal.inputs) {
        if (goal.depth + step(goal) < input.depth) {
          input.depth = goal.depth + step(goal);
          if (goal.isCall()) {
            nearest.addLast(input);
          } else {
            nearest.push(input);
          }
        }
      }
    }
    return !agenda.isEmpty();
  }

  /** Gives each resolved goal the height of its lowest proof, the lowest goals first. */
  private void lowerHeights() {
    PriorityQueue<Goal> lowest = new PriorityQueue<>(Comparator.comparingInt(it -> it.height));
    for (Goal goal : goals) {
      goal.given = 0;
      if (goal.isResolved && goal.inputs.isEmpty()) {
        lowest.add(goal);
      }
    }
    while (!lowest.isEmpty()) {
      Goal goal = lowest.remove();
      goal.keep();
      for (Goal user : goal.users) {
        int needed = user.inputs.size();
        if (user.isResolved && user.given < needed) {
          user.given = user.isAny() && user.isDecidedBy(goal) ? needed : user.given + 1;
          if (user.given == needed) {
            user.height = goal.height + step(user);
            lowest.add(user);
          }
        }
      }
    }
  }

  private void keepEndless() {
    ArrayDeque<Goal> cutOff = new ArrayDeque<>();
    goals.stream().filter(goal -> !goal.isOpen).forEach(cutOff::add);
    while (!cutOff.isEmpty()) {
      Goal goal = cutOff.pop();
      if (!goal.isCutOff && !goal.isResolved) {
        goal.isCutOff = true;
        cutOff.addAll(goal.users);
      }
    }
    goals.stream().filter(goal -> !goal.isResolved && !goal.isCutOff).forEach(Goal::keepEndless);
  }

  private static int step(Goal goal) {
    return goal.isCall() ? 1 : 0;
  }
}
