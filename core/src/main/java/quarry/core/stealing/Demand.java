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

  /** Jobs that have had less than this are alike to the census. */
  static final long YOUNG_MICROS = 4_000_000;

  public OwnerId researcher() {
    return job.owner();
  }

  public int priority() {
    return job.body().getPriority();
  }

  /**
   * {@link #IN_TURN} in steps, the earliest least. Jobs within a factor of four in service mostly
   * share one, since moving a core between them would cost more than it gains.
   */
  long turn() {
    int doublings = Long.SIZE - Long.numberOfLeadingZeros(attainedMicros / YOUNG_MICROS);
    return -(long) priority() * Long.SIZE + Math.ceilDiv(doublings, 2);
  }

  /** What it declares that one of its tasks needs. */
  int memoryMib() {
    return Math.clamp(Integer.toUnsignedLong(job.body().getMemoryMib()), 0, Integer.MAX_VALUE);
  }
}
