package quarry.core.stealing;

import java.util.Comparator;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;

/**
 * A job, with what decides its turn.
 *
 * @param attainedMicros the CPU time that it is known to have had in the whole grid
 */
public record Demand(Job job, long attainedMicros) {
  /** Among one researcher's jobs: the highest priority, and then the least served. */
  public static final Comparator<Demand> IN_TURN =
      Comparator.comparingInt(Demand::priority)
          .reversed()
          .thenComparingLong(Demand::attainedMicros);

  public OwnerId researcher() {
    return job.owner();
  }

  public int priority() {
    return job.body().getPriority();
  }

  /** Whether one of its tasks fits a heap of so many MiB. */
  public boolean fits(int heapMib) {
    return Integer.compareUnsigned(job.body().getMemoryMib(), heapMib) <= 0;
  }
}
