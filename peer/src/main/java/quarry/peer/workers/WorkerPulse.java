package quarry.peer.workers;

import java.time.Duration;

/**
 * Tells a frozen worker from a slow one. It counts ticks, so a machine's sleep is no silence. CPU
 * time is a sign of life too, since one collection can take a starved worker minutes.
 */
final class WorkerPulse {
  static final int FROZEN_TICKS = 30;

  /** Longer than the trial of a worker's confinement. */
  private static final int UNSTARTED_TICKS = 300;

  private boolean hasSpoken;

  private int silentTicks;
  private Duration cpuTime = Duration.ZERO;

  void heard() {
    hasSpoken = true;
    silentTicks = 0;
  }

  /**
   * For each second in which the worker has a step, and so should speak. Says, once, that it is
   * frozen.
   */
  boolean hasFrozen(Duration cpuTimeNow) {
    silentTicks = cpuTimeNow.equals(cpuTime) ? silentTicks + 1 : 0;
    cpuTime = cpuTimeNow;
    return silentTicks == (hasSpoken ? FROZEN_TICKS : UNSTARTED_TICKS);
  }
}
