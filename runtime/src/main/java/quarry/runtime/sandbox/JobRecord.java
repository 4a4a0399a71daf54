package quarry.runtime.sandbox;

import org.jspecify.annotations.Nullable;

/** Added to every record of a job, lambdas included. Job code cannot name its method. */
public interface JobRecord {
  /** The fields in component order, with primitives boxed. */
  @Nullable Object[] quarry$fields();
}
