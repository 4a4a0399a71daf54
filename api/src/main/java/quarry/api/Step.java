package quarry.api;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * How a task gets its value: it is {@link #done}, or other tasks will give it. Building a step runs
 * nothing. The step that a task returns goes to that task's own destination; whatever that step
 * does not need never runs, or is cancelled.
 *
 * <p>No result depends on the order in which tasks finish.
 *
 * <p>Most jobs need only {@link #all}, {@link #any} or {@link #first}, followed by {@link #then}.
 * {@link #allOf}, {@link #anyOf} and {@link #firstOf} nest steps into and/or formulas, and {@link
 * #to} sends one value to named {@linkplain Slot slots} for several waiting tasks to use.
 *
 * @param <T> the type of the value
 */
public abstract sealed class Step<T>
    permits Slot,
        Form.Done,
        Form.Spawn,
        Form.Fork,
        Form.Indexed,
        Form.Formula,
        Form.Then,
        Form.Search {
  Step() {}

  /** The value is known. */
  public static <T> Step<T> done(T value) {
    return new Form.Done<>(value);
  }

  /** The value of another task. Returned as it is, it hands over this task's destination. */
  public static <T> Step<T> forward(Task<T> task) {
    return new Form.Spawn<>(task);
  }

  /**
   * The task's value or its failure, which may be that of a task below it. Both are the same on
   * every machine. A broken rule of the API or the sandbox still passes on, as does the limit on
   * the depth of tasks. A task that fails after changing what another holds has broken a rule.
   */
  public static <T> Step<Attempt<T>> attempt(Task<T> task) {
    return new Form.Fork<>(Form.Gate.ATTEMPT, new Object[] {task});
  }

  /** The tasks' values in the order of the tasks, or the leftmost failure. */
  public static <A> Step<List<A>> all(List<? extends Task<A>> tasks) {
    return new Form.Fork<>(Form.Gate.ALL, tasks.toArray());
  }

  /**
   * Like {@link #all(List)} for the tasks numbered 0 to {@code count - 1}. Each is made only where
   * it runs, so this is the cheaper way to write a very wide join. If the function changes what it
   * captures, they are all made at once, in order, and each is taken as it is when it is returned.
   */
  public static <A> Step<List<A>> all(int count, IntFunction<? extends Task<A>> task) {
    return new Form.Indexed<>(Form.Gate.ALL, count, task);
  }

  /**
   * True as soon as one task is true, even if another fails; the rest are cancelled. Otherwise the
   * leftmost failure, with broken rules before exceptions, or else false. The tasks are tried in no
   * fixed order, so if one is true, the others count as never run.
   */
  public static Step<Boolean> any(List<? extends Task<Boolean>> tasks) {
    return new Form.Fork<>(Form.Gate.ANY, tasks.toArray());
  }

  /** Like {@link #any(List)} for the tasks numbered 0 to {@code count - 1}. */
  public static Step<Boolean> any(int count, IntFunction<? extends Task<Boolean>> task) {
    return new Form.Indexed<>(Form.Gate.ANY, count, task);
  }

  /**
   * The outcome of the leftmost task that finds something or fails; those to its right are
   * cancelled. Empty if all of them are.
   */
  public static <A> Step<Optional<A>> first(List<? extends Task<Optional<A>>> tasks) {
    return new Form.Fork<>(Form.Gate.FIRST, tasks.toArray());
  }

  /** Like {@link #first(List)} for the tasks numbered 0 to {@code count - 1}. */
  public static <A> Step<Optional<A>> first(
      int count, IntFunction<? extends Task<Optional<A>>> task) {
    return new Form.Indexed<>(Form.Gate.FIRST, count, task);
  }

  /** Like {@link #all(List)}, over slots or other steps. */
  public static <A> Step<List<A>> allOf(List<? extends Step<? extends A>> steps) {
    return new Form.Formula<>(Form.Gate.ALL, steps.toArray());
  }

  /** Like {@link #any(List)}, over slots or other steps. */
  public static Step<Boolean> anyOf(List<? extends Step<Boolean>> steps) {
    return new Form.Formula<>(Form.Gate.ANY, steps.toArray());
  }

  /** Like {@link #first(List)}, over slots or other steps. */
  public static <A> Step<Optional<A>> firstOf(List<? extends Step<Optional<A>>> steps) {
    return new Form.Formula<>(Form.Gate.FIRST, steps.toArray());
  }

  /** The solution of least cost below {@code start}, the leftmost on a tie. */
  public static <N> Step<Optional<Solution<N>>> minimum(BranchAndBound<N> problem, N start) {
    return minimum(problem, start, Double.POSITIVE_INFINITY);
  }

  /** The same among the solutions that cost no more than {@code limit}, such as a quick guess. */
  public static <N> Step<Optional<Solution<N>>> minimum(
      BranchAndBound<N> problem, N start, double limit) {
    return new Form.Search<>(Form.Goal.MINIMUM, problem, start, limit);
  }

  /** The solution of greatest worth below {@code start}, the leftmost on a tie. */
  public static <N> Step<Optional<Solution<N>>> maximum(BranchAndBound<N> problem, N start) {
    return maximum(problem, start, Double.NEGATIVE_INFINITY);
  }

  /** The same among the solutions that are worth at least {@code limit}. */
  public static <N> Step<Optional<Solution<N>>> maximum(
      BranchAndBound<N> problem, N start, double limit) {
    return new Form.Search<>(Form.Goal.MAXIMUM, problem, start, limit);
  }

  /** The score of the player who is to move, if both play perfectly. */
  public static <P> Step<Integer> score(Minimax<P> game, P position) {
    return new Form.Search<>(Form.Goal.SCORE, game, position, 0);
  }

  /** That score, and the first move that gets it. Proving which is first takes more search. */
  public static <P> Step<BestMove<P>> bestMove(Minimax<P> game, P position) {
    return new Form.Search<>(Form.Goal.BEST_MOVE, game, position, 0);
  }

  /** A waiting task that needs two values, which may be of different types. */
  public static <A, B, T> Step<T> both(
      Step<A> first, Step<B> second, Continuation.OfTwo<? super A, ? super B, T> next) {
    Step<?> pair = new Form.Formula<>(Form.Gate.ALL, new Object[] {first, second});
    return new Form.Then<>(pair, next, true);
  }

  /**
   * A waiting task: it holds no thread, and runs {@code next} once this step has its value. If this
   * step fails, {@code next} does not run and the failure passes on.
   */
  public final <R> Step<R> then(Continuation<? super T, R> next) {
    return new Form.Then<>(this, next, false);
  }

  /** Names this step's destinations: its value, or its failure, fills each of the slots. */
  @SafeVarargs
  public final void to(Slot<? super T> slot, Slot<? super T>... more) {
    slot.fill(this);
    for (Slot<? super T> other : more) {
      other.fill(this);
    }
  }

  /** A step equals only itself. */
  @Override
  public final boolean equals(Object other) {
    return this == other;
  }

  /** The same on every machine, which an identity hash is not. */
  @Override
  public final int hashCode() {
    return Objects.hashCode(toString());
  }

  @Override
  public String toString() {
    return "a step";
  }
}
