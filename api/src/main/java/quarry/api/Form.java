package quarry.api;

import org.jspecify.annotations.Nullable;

/** The parts of a step, for the runtime to read. Jobs do not use this class. */
public final class Form {
  private Form() {}

  /** How several outcomes become one. */
  public enum Gate {
    ALL,
    ANY,
    FIRST,

    /** Has one input, whose outcome it makes an {@link Attempt}. */
    ATTEMPT
  }

  /** What a search is for. */
  public enum Goal {
    MINIMUM,
    MAXIMUM,
    SCORE,
    BEST_MOVE
  }

  public static @Nullable Step<?> source(Slot<?> slot) {
    return slot.source;
  }

  public static boolean isFilledTwice(Slot<?> slot) {
    return slot.filledTwice;
  }

  /** A value. */
  public static final class Done<T> extends Step<T> {
    public final T value;

    Done(T value) {
      this.value = value;
    }
  }

  /** One task. */
  public static final class Spawn<T> extends Step<T> {
    public final Task<T> task;

    Spawn(Task<T> task) {
      this.task = task;
    }
  }

  /** A gate over tasks. */
  public static final class Fork<T> extends Step<T> {
    public final Gate gate;
    public final Object[] tasks;

    Fork(Gate gate, Object[] tasks) {
      this.gate = gate;
      this.tasks = tasks;
    }
  }

  /** A gate over the tasks that a function makes from their numbers. */
  public static final class Indexed<T> extends Step<T> {
    public final Gate gate;
    public final int count;
    public final Object maker;

    Indexed(Gate gate, int count, Object maker) {
      this.gate = gate;
      this.count = count;
      this.maker = maker;
    }
  }

  /** A gate over steps. */
  public static final class Formula<T> extends Step<T> {
    public final Gate gate;
    public final Object[] steps;

    Formula(Gate gate, Object[] steps) {
      this.gate = gate;
      this.steps = steps;
    }
  }

  /** A search of a {@link BranchAndBound} or a {@link Minimax}. */
  public static final class Search<T> extends Step<T> {
    public final Goal goal;
    public final Object problem;
    public final Object start;
    public final double limit;

    Search(Goal goal, Object problem, Object start, double limit) {
      this.goal = goal;
      this.problem = problem;
      this.start = start;
      this.limit = limit;
    }
  }

  /** A waiting task. */
  public static final class Then<T> extends Step<T> {
    public final Step<?> input;
    public final Object continuation;

    /** The input is a list of two, for a {@link Continuation.OfTwo}. */
    public final boolean ofTwo;

    Then(Step<?> input, Object continuation, boolean ofTwo) {
      this.input = input;
      this.continuation = continuation;
      this.ofTwo = ofTwo;
    }
  }
}
