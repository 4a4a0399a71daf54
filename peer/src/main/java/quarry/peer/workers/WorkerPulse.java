package quarry.peer.workers;

import java.time.Duration;
import quarry.wire.FromWorker;

/**
 * Tells a frozen worker from a slow one. It counts ticks, so a machine's sleep is no silence. CPU
 * time is a sign of life too, since one collection can take a starved worker minutes.
 */
final class WorkerPulse {
  static final int FROZEN_TICKS = 30;

  /** Longer than the trial of a worker's confinement. */
  private static final int UNSTARTED_TICKS = 300;

  private boolean hasSpoken;
  private boolean beats;
  private int silentTicks;
  private Duration cpuTime = Duration.ZERO;

  void heard(FromWorker message) {
    hasSpoken = true;
    beats |= message.getBeats();
    silentTicks = 0;
  }

  /** For each second in which the worker has a step. Says, once, that it is frozen. */
  boolean tick(Duration cpuTimeNow) {
    silentTicks = cpuTimeNow.equals(cpuTime) ? silentTicks + 1 : 0;
    cpuTime = cpuTimeNow;
    return hasSpoken ? beats && silentTicks == FROZEN_TICKS : silentTicks == UNSTARTED_TICKS;
  }
}
