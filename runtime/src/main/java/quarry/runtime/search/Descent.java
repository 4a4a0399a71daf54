package quarry.runtime.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.api.BranchAndBound;
import quarry.runtime.codec.Names;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.search.Incumbent.Best;
import quarry.wire.SearchTask;

/**
 * Walks a tree of partial solutions depth first, and passes over what the best leaf so far beats. A
 * node's bound is at least that of its parent. A node whose code fails is a leaf that costs its
 * bound: the search fails if that leaf is the best, since it may hide the answer. A visit that uses
 * more than it is allowed throws {@link Calls.Heavy}, and a walk is then just before that node.
 */
final class Descent {
  private static final int MAX_DEPTH = 10_000;
  private static final Object[] NONE = {};

  // A branch is worth a task if it outlasts this share of the step, or a millisecond or two.
  private static final long SCOUTED_SHARE = 8;
  private static final long MAX_SCOUTED_FUEL = 10_000_000;

  interface Surveyor {
    void branch(int choice, double bound);
  }

  /** What the latest visit threw, and the node that it had. */
  @Nullable Throwable thrown;

  @Nullable Object node;

  /** The best leaf that the latest walk came to. */
  @Nullable Best found;

  /** The most fuel of any visit that was not heavy. */
  long heaviest;

  private final BranchAndBound<Object> problem;
  private final Object start;
  private final Calls calls;
  private final double sign;
  private final double limit;
  private final Incumbent incumbent;

  // For each node on the path: its bound, the same as the author gave it, with the sign of a zero,
  // its branches, the one taken, and the fuel up to there.
  private double[] bounds = new double[64];
  private double[] given = new double[64];
  private Object[][] branches = new Object[64][];
  private int[] path = new int[64];
  private long[] pathFuel = new long[64];
  private int depth;

  Descent(
      BranchAndBound<Object> problem,
      Object start,
      SearchTask.Explore goal,
      Calls calls,
      Incumbent incumbent) {
    this.problem = problem;
    this.start = start;
    this.calls = calls;
    this.incumbent = incumbent;
    sign = goal.getMaximise() ? -1 : 1;
    limit = goal.getLimit();
  }

  /** The cost of the leaf that was followed last, as the author gave it. */
  double givenCost() {
    return given[depth];
  }

  /** The leaf at that path, if there is one within the limit. {@code nodes} gets the held nodes. */
  @Nullable Best follow(int[] choices, List<Object> nodes) {
    Object held = start;
    for (depth = 0; ; depth++) {
      nodes.add(held);
      Best leaf = visit(held, null);
      if (leaf != null || depth == choices.length) {
        return depth == choices.length ? leaf : null;
      } else if (choices[depth] < 0 || choices[depth] >= branches[depth].length) {
        return null;
      }
      path[depth] = choices[depth];
      held = branches[depth][path[depth]];
    }
  }

  /** Makes the calls of a visit to a node that has branches. */
  List<?> branchesOf(Object held, Object inner) {
    problem.bound(calls.open(held));
    problem.isSolution(calls.open(held));
    return problem.branches(inner);
  }

  /** Goes down to the first node that is not before {@code from}, ready to {@link #walk} on. */
  void enter(int[] from) {
    found = null;
    depth = 0;
    note(visit(start, incumbent.get()));
    path[0] = 0;
    for (int level = 0; level < from.length; level++) {
      path[depth] = Math.max(0, from[level]);
      if (level == from.length - 1 || path[depth] >= branches[depth].length) {
        return;
      }
      descend();
    }
  }

  /**
   * Visits the nodes before {@code to}. Says whether it got there, or was told to stop just before
   * the node at {@link #here}.
   */
  boolean walk(int[] to, BooleanSupplier stop) {
    while (true) {
      if (path[depth] >= branches[depth].length
          || isBeaten(bounds[depth], incumbent.get(), depth + 1)) {
        if (depth == 0) {
          return true;
        }
        path[--depth]++;
      } else if (depth < to.length && !isBefore(depth + 1, to)) {
        return true;
      } else if (stop.getAsBoolean()) {
        return false;
      } else {
        descend();
      }
    }
  }

  /**
   * Visits the branches of a node, and tells of those that have branches. It takes what it can from
   * the path that it is on, after {@link #enter} or itself.
   */
  void survey(int[] node, Surveyor surveyor) {
    int differs = Arrays.mismatch(path, 0, depth, node, 0, node.length);
    depth = differs < 0 ? depth : differs;
    while (depth < node.length) {
      path[depth] = node[depth];
      if (path[depth] >= branches[depth].length) {
        return;
      }
      descend();
    }
    for (int choice = 0; choice < branches[depth].length; choice++) {
      path[depth] = choice;
      descend();
      if (branches[depth].length > 0) {
        surveyor.branch(choice, bounds[depth]);
      }
      depth--;
    }
  }

  int[] here() {
    return Arrays.copyOf(path, depth + 1);
  }

  /**
   * The nodes after {@code here} and before {@code to} that are worth a task of their own, from the
   * shallowest level that has any. Most are pruned almost at once, so each is walked for a moment.
   */
  List<int[]> spare(int[] here, int[] to) {
    long eachFuel = Math.min(calls.fuel / SCOUTED_SHARE, MAX_SCOUTED_FUEL);
    long lastFuel = calls.fuel + calls.fuel / 2;
    List<int[]> spare = new ArrayList<>();
    for (int level = 0; level < here.length && here[level] < branches[level].length; level++) {
      int[] next = Arrays.copyOf(here, level + 1);
      while (++next[level] < branches[level].length
          && (to.length == 0 || Arrays.compare(next, to) < 0)) {
        if (calls.fuel > lastFuel || outlasts(next, eachFuel)) {
          spare.add(next.clone());
        }
      }
      if (!spare.isEmpty()) {
        break;
      }
      try {
        revisit(Arrays.copyOf(here, level + 1));
      } catch (Calls.Heavy heavy) {
        break;
      }
    }
    return spare;
  }

  /** Whether the walk below that node takes more than so much fuel. */
  private boolean outlasts(int[] node, long fuel) {
    long lastFuel = calls.fuel + fuel;
    try {
      revisit(node);
      return !walk(new int[0], () -> depth < node.length || calls.fuel > lastFuel)
          && depth >= node.length;
    } catch (Calls.Heavy heavy) {
      return true;
    }
  }

  /** Goes to a node whose parent's frame is still filled. */
  private void revisit(int[] node) {
    System.arraycopy(node, 0, path, 0, node.length);
    depth = node.length - 1;
    descend();
  }

  private void descend() {
    Object held = branches[depth][path[depth]];
    depth++;
    note(visit(held, incumbent.get()));
    path[depth] = 0;
  }

  private void note(@Nullable Best leaf) {
    if (leaf != null) {
      found = leaf.beats(found) ? leaf : found;
      incumbent.offer(leaf);
    }
  }

  /** Fills the frame at this depth, and gives the node if it is a leaf that is not beaten. */
  private @Nullable Best visit(Object held, @Nullable Best best) {
    makeRoom();
    double bound = depth == 0 ? Double.NEGATIVE_INFINITY : bounds[depth - 1];
    given[depth] = depth == 0 ? sign * bound : given[depth - 1];
    Object[] below = NONE;
    Object copy = null;
    Throwable failure = null;
    boolean isLeaf = false;
    long fuelBefore = calls.fuel;
    calls.begin();
    try {
      copy = calls.open(held);
      double asGiven = problem.bound(copy);
      double own = sign * asGiven + 0.0;
      if (Double.isNaN(own)) {
        throw TaskFailure.mistake("a bound is not a number");
      }
      if (own >= bound) {
        bound = own;
        given[depth] = asGiven;
      }
      if (!isBeaten(bound, best, depth)) {
        copy = calls.reopen(held, copy);
        isLeaf = problem.isSolution(copy);
        if (!isLeaf && depth == MAX_DEPTH) {
          throw TaskFailure.limit("a search goes more than 10,000 branches deep");
        }
        if (!isLeaf) {
          copy = calls.reopen(held, copy);
          below = calls.holdAll(problem.branches(copy));
        }
      }
      calls.end();
    } catch (Throwable e) {
      failure = calls.failed(e);
      if (calls.wasHeavy) {
        depth = Math.max(0, depth - 1);
        throw new Calls.Heavy();
      }
      below = NONE;
      isLeaf = !isBeaten(bound, best, depth);
    }
    heaviest = Math.max(heaviest, calls.fuel - fuelBefore);
    bounds[depth] = bound;
    branches[depth] = below;
    pathFuel[depth] = (depth == 0 ? 0 : pathFuel[depth - 1]) + calls.fuel - fuelBefore;
    return isLeaf ? leaf(bound, copy, failure) : null;
  }

  private Best leaf(double cost, @Nullable Object copy, @Nullable Throwable failure) {
    thrown = failure;
    node = copy;
    double shown = given[depth];
    String number = shown == (long) shown ? String.valueOf((long) shown) : String.valueOf(shown);
    String text = failure == null ? number + ", at " + Names.of(copy) : "";
    return new Best(cost, Arrays.copyOf(path, depth), text, pathFuel[depth]);
  }

  private boolean isBeaten(double bound, @Nullable Best best, int length) {
    return bound > limit || (best != null && best.beats(bound, path, length));
  }

  private boolean isBefore(int length, int[] other) {
    return Arrays.compare(path, 0, length, other, 0, other.length) < 0;
  }

  private void makeRoom() {
    if (depth == path.length) {
      bounds = Arrays.copyOf(bounds, 2 * depth);
      given = Arrays.copyOf(given, 2 * depth);
      branches = Arrays.copyOf(branches, 2 * depth);
      path = Arrays.copyOf(path, 2 * depth);
      pathFuel = Arrays.copyOf(pathFuel, 2 * depth);
    }
  }
}
