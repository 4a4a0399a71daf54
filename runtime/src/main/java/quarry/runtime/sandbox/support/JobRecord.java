package quarry.runtime.sandbox.support;

import org.jspecify.annotations.Nullable;

/** Added to every record of a job, lambdas included. Job code cannot name these methods. */
public interface JobRecord {
  /** The fields in component order, with primitives boxed. */
  @Nullable Object[] quarry$fields();

  /** A new record with the same primitives, and with what {@code copier} makes of the rest. */
  JobRecord quarry$copy(Copier copier);

  /** Shows the fields in component order, and boxes none. */
  void quarry$show(Viewer viewer);

  /** Sees each primitive as its bits. All NaNs have the same, as in an encoding. */
  interface Viewer {
    void see(long bits);

    void see(@Nullable Object component);
  }

  /** A type of the sandbox's own, so that no job's constructor has the same parameters. */
  interface Copier {
    @Nullable Object copy(@Nullable Object component);
  }
}
