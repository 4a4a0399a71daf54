package quarry.runtime.engine;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.api.SharedTask;
import quarry.runtime.search.CallStack;

/**
 * Follows the {@link SharedTask}s that a step has under way. It gives a known outcome in place of a
 * call, keeps new ones, and sees where the recursion goes round in circles or too deep.
 */
final class OpenSharedTasks {
  /** What is to be done about a call. */
  enum Way {
    /** Make it. */
    CALL,
    /** Take the outcome that the table has found. */
    KNOWN,
    /** The task is under way already. */
    CYCLE,
    /** It is past the limit on depth, and part of a shared task whose outcome would be kept. */
    TOO_DEEP
  }

  /** A task that has been cut before is left whole for this long, and longer after each cut. */
  private static final long PATIENCE_NANOS = 10_000_000_000L;

  private static final int MAX_DOUBLINGS = 20;

  /** A shared task that is under way. */
  static final class Open {
    final Object call;

    /** From the job's root. */
    final int depth;

    private final long high;
    private final long low;

    /** It is not on a given line, so its outcome is all that the step needs of it. */
    private boolean isWhole;

    private @Nullable Open below;
    private long patienceNanos;
    private int deepestBefore;
    private long fuelBefore;
    private long savedBefore;

    private Open(Object call, int depth, long high, long low) {
      this.call = call;
      this.depth = depth;
      this.high = high;
      this.low = low;
    }
  }

  final SharedTable table;

  /** The latest call, if it is a shared task that was not found. */
  @Nullable Open missed;

  long hits;
  long misses;

  /** The step's fuel that has gone into kept values. */
  long savedFuel;

  private long stake;
  private final CallStack trail = new CallStack();
  private @Nullable Open innermost;

  /** The depth of the deepest call for the innermost shared task. */
  private int deepest;

  private final int maxDepth;

  OpenSharedTasks(Program program) {
    maxDepth = Limits.maxDepth(program.codec());
    table = new SharedTable(program);
  }

  /** If a call goes on as the first of this step, it stays under way. */
  void startStep(boolean goesOn) {
    Open running = goesOn ? missed : null;
    while (innermost != null) {
      leave(innermost);
    }
    table.startStep();
    hits = 0;
    misses = 0;
    savedFuel = 0;
    stake = 0;
    missed = running;
    if (running != null) {
      running.fuelBefore = 0;
      running.savedBefore = 0;
      enter(running);
    }
  }

  /** Precedes every call. {@code depth} counts from the job's root. */
  Way find(Object call, byte use, int depth, long fuel, boolean isWhole) {
    missed = null;
    if (Caller.isTooDeep(use, depth, maxDepth)) {
      deepest = maxDepth + 1;
      return innermost != null && innermost.isWhole ? Way.TOO_DEEP : Way.CALL;
    }
    deepest = Math.max(deepest, depth);
    if (!table.names(call, use)) {
      return Way.CALL;
    }
    long high = table.print.high;
    long low = table.print.low;
    // A job's root may do what no other task may.
    isWhole &= depth > 0;
    if (isWhole && table.find(high, low) && depth <= maxDepth - table.height) {
      deepest = Math.max(deepest, depth + table.height);
      hits++;
      return Way.KNOWN;
    }
    Way way = isWhole && trail.has(high, low) ? Way.CYCLE : Way.CALL;
    Open task = new Open(call, depth, high, low);
    task.isWhole = isWhole;
    if (isWhole && table.cuts > 0) {
      task.patienceNanos = PATIENCE_NANOS << Math.min(table.cuts - 1, MAX_DOUBLINGS);
    }
    task.deepestBefore = deepest;
    task.fuelBefore = fuel;
    task.savedBefore = savedFuel;
    enter(task);
    misses++;
    missed = task;
    deepest = depth;
    return way;
  }

  /** Takes the outcome of the innermost task. */
  void keep(Open task, @Nullable Object held, long size, long fuel) {
    int height = deepest - task.depth;
    // With more levels to spare, a task that has met the limit might have an outcome.
    boolean holds = deepest <= maxDepth || !(held instanceof Held.Failed);
    end(task, height, fuel);
    if (task.isWhole && holds) {
      table.put(task.high, task.low, held, size, height, fuel - task.fuelBefore);
    }
  }

  /** Ends a task and all within it. Its outcome has taken so many levels. */
  void end(Open task, int height, long fuel) {
    stake(fuel);
    while (innermost != task.below && innermost != null) {
      leave(innermost);
    }
    deepest = Math.max(task.depth + height, task.deepestBefore);
    savedFuel = task.savedBefore + fuel - task.fuelBefore;
  }

  /** Ends a task that has no outcome. None of its work is saved. */
  void abandon(Open task, long fuel) {
    end(task, 0, fuel);
    savedFuel = task.savedBefore;
  }

  /** The outermost task whose outcome can be given in place of all that is under way in it. */
  Open outermost() {
    Open task = Objects.requireNonNull(innermost);
    while (task.below != null && task.below.isWhole) {
      task = task.below;
    }
    return task;
  }

  boolean isWithinTask() {
    return innermost != null;
  }

  /** The most fuel so far that a stop inside a shared task would have lost. */
  long stake(long fuel) {
    if (innermost != null) {
      stake = Math.max(stake, fuel - savedFuel);
    }
    return stake;
  }

  /**
   * The age up to which the step should not be cut. A task that is cut is never kept, so one that
   * was cut at each meeting would be run once for each path to it.
   */
  long patienceNanos() {
    return innermost == null ? 0 : innermost.patienceNanos;
  }

  /** The step ends at this node. */
  void noteCut(Node top) {
    for (@Nullable Node node = top; node != null; node = node.parent) {
      if (node.keptAs != null) {
        table.noteCut(node.keptAs.high, node.keptAs.low);
      }
    }
  }

  private void enter(Open task) {
    task.patienceNanos = Math.max(task.patienceNanos, patienceNanos());
    task.below = innermost;
    innermost = task;
    trail.push(task.high, task.low);
  }

  private void leave(Open task) {
    innermost = task.below;
    trail.pop();
  }
}
