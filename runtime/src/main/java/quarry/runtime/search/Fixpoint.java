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
    /** The proof that was found is too high, and there may be a lower one. */
    TOO_HIGH,
    STOPPED
  }

  private final Goal root;
  private final int levels;
  private final BooleanSupplier stops;

  /** Whether it asks for every input of an {@code any}, so as to find the lowest proofs. */
  private final boolean isThorough;

  private final ArrayDeque<Goal> agenda = new ArrayDeque<>();
  private final ArrayDeque<Goal> news = new ArrayDeque<>();

  /** All goals that were asked for. Unless it is thorough, the resolved ones drop out. */
  private final List<Goal> goals = new ArrayList<>();

  private int tidyAt = 1024;

  private Fixpoint(Goal root, int levels, BooleanSupplier stops, boolean isThorough) {
    this.root = root;
    this.levels = levels;
    this.stops = stops;
    this.isThorough = isThorough;
  }

  /** Looks for any proof. A call may lie so many levels below the root. */
  public static Verdict attempt(Goal root, int levels, BooleanSupplier stops) {
    return new Fixpoint(root, levels, stops, false).run();
  }

  /**
   * Never gives {@link Verdict#TOO_HIGH}.
   *
   * @param roots makes a new root, and is told whether its goals may take outcomes from a table
   */
  public static Verdict solve(Function<Boolean, Goal> roots, int levels, BooleanSupplier stops) {
    Verdict first = attempt(roots.apply(true), levels, stops);
    return first == Verdict.TOO_HIGH
        ? new Fixpoint(roots.apply(false), levels, stops, true).run()
        : first;
  }

  private Verdict run() {
    reach(root, 0);
    do {
      while (!agenda.isEmpty()) {
        advance(agenda.pop());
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
        : isThorough ? Verdict.TOO_DEEP : Verdict.TOO_HIGH;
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
      if (goal.isCall() && goal.depth > levels) {
        return;
      }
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
