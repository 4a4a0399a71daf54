package quarry.runtime.job;

import java.util.Collection;
import java.util.List;

/**
 * What a submitter says about a job's code. It goes into the jar's manifest.
 *
 * @param perTask the classes or globals of its libraries that count as {@code @PerTask}
 * @param stillClock whether it may read a clock, which never moves
 * @param unchecked whether it may be a module that Quarry did not build
 */
public record JobFlags(Collection<String> perTask, boolean stillClock, boolean unchecked) {
  public static final JobFlags NONE = new JobFlags(List.of(), false);

  public JobFlags(Collection<String> perTask, boolean stillClock) {
    this(perTask, stillClock, false);
  }

  public boolean isEmpty() {
    return perTask.isEmpty() && !stillClock && !unchecked;
  }
}
