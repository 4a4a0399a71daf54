package quarry.lab.clients;

import java.lang.management.ManagementFactory;
import quarry.runtime.job.PlainRun;

/** A thread's CPU time, set back at each fork, so that it ends at a job's critical path. */
final class PathClock implements PlainRun.Clock {
  /**
   * The CPU clock is a system call, too dear for tiny tasks. No pause hides in a gap this short.
   */
  private static final long SHORT_GAP_NANOS = 100_000;

  private long wallNanos = System.nanoTime();
  private long cpuNanos = threadCpuNanos();
  private long pathNanos;
  private long longestNanos;

  static long threadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  @Override
  public long read() {
    long gapNanos = System.nanoTime() - wallNanos;
    wallNanos += gapNanos;
    long workedNanos =
        gapNanos < SHORT_GAP_NANOS ? gapNanos : Math.max(0, threadCpuNanos() - cpuNanos);
    cpuNanos += workedNanos;
    pathNanos += workedNanos;
    longestNanos = Math.max(longestNanos, workedNanos);
    return pathNanos;
  }

  @Override
  public void set(long nanos) {
    pathNanos = nanos;
  }

  /** The longest stretch with no fork or join. */
  long longestNanos() {
    return longestNanos;
  }
}
