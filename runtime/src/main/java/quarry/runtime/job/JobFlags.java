package quarry.runtime.job;

import java.util.Collection;
import java.util.List;

/**
 * What a submitter says about a job's code. It goes into the jar's manifest.
 *
 * @param perTask the classes of its libraries that count as {@code @PerTask}
 * @param stillClock whether it may read a clock, which never moves
 */
public record JobFlags(Collection<String> perTask, boolean stillClock) {
  public static final JobFlags NONE = new JobFlags(List.of(), false);

  public boolean isEmpty() {
    return perTask.isEmpty() && !stillClock;
  }
}
