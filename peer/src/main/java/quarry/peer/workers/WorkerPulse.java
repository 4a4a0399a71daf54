package quarry.peer.workers;

import java.time.Duration;

/**
 * Tells a frozen worker from a slow one. It counts ticks, so a machine's sleep is no silence. CPU
 * time is a sign of life too, since one collection can take a starved worker minutes.
 */
final class WorkerPulse {
  enum State {
    ALIVE,
    /** It is time to make it say something. */
    QUIET,
    FROZEN
  }

  static final int QUIET_TICKS = 5;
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

  /** For each second in which the worker has a step. Says, once, that it is frozen. */
  State tick(Duration cpuTimeNow) {
    silentTicks = cpuTimeNow.equals(cpuTime) ? silentTicks + 1 : 0;
    cpuTime = cpuTimeNow;
    if (silentTicks == (hasSpoken ? FROZEN_TICKS : UNSTARTED_TICKS)) {
      return State.FROZEN;
    }
    return hasSpoken && silentTicks == QUIET_TICKS ? State.QUIET : State.ALIVE;
  }
}
