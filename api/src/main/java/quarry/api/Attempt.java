package quarry.api;

import org.jspecify.annotations.Nullable;

/**
 * What {@link Step#attempt} gives: a task's value, or its failure.
 *
 * @param value null if the task failed
 * @param error null unless it failed, and then such as {@code java.lang.ArithmeticException: / by
 *     zero}
 */
public record Attempt<T>(T value, @Nullable String error) {
  public boolean failed() {
    return error != null;
  }

  /** The value, or {@code other} if the task failed. */
  public T orElse(T other) {
    return failed() ? other : value;
  }
}
