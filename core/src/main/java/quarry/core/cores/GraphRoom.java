package quarry.core.cores;

import java.util.Collection;

/** Shares out the part of the peer's own heap that open graphs may fill. */
final class GraphRoom {
  private static final long TOTAL_BYTES = 400 << 20;
  private static final long WITH_VALUES_BYTES = 640 << 20;

  /** A researcher has this much whatever the others hold, which is plenty for a usual job. */
  private static final long ASSURED_BYTES = 4 << 20;

  /** About the most that a step leaves when it is cut. */
  private static final long SMALL_BYTES = 1 << 20;

  /** Only small graphs may take this, or the tasks that would free the large ones could not run. */
  private static final long SPARE_BYTES = 48 << 20;

  private GraphRoom() {}

  /** A researcher may take two thirds of what the others leave. */
  static boolean fits(Collection<JobQueue> accounts, JobQueue asker, long bytes) {
    long own = bytes;
    long others = 0;
    for (JobQueue jobQueue : accounts) {
      if (jobQueue.job.owner().equals(asker.job.owner())) {
        own += jobQueue.graphBytes.getAsLong();
      } else {
        others += jobQueue.graphBytes.getAsLong();
      }
    }
    boolean fitsSpare =
        bytes <= SMALL_BYTES
            && own <= shareBeside(0) + SPARE_BYTES / 2
            && own + others <= TOTAL_BYTES + SPARE_BYTES;
    return fitsSpare || own <= Math.max(ASSURED_BYTES, shareBeside(others));
  }

  /**
   * Lists and results have a bound far above a researcher's share. The deepest graph must go on
   * when those above it have filled that, since nothing else frees them.
   */
  static boolean fitsValues(Collection<JobQueue> accounts, long bytes) {
    return bytes + accounts.stream().mapToLong(it -> it.heapBytes.getAsLong()).sum()
        <= WITH_VALUES_BYTES;
  }

  private static long shareBeside(long othersBytes) {
    return (TOTAL_BYTES - othersBytes) * 2 / 3;
  }
}
