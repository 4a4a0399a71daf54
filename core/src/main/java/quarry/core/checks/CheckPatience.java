package quarry.core.checks;

import quarry.core.kernel.JobPace;
import quarry.core.kernel.Timings;

/** What a host and its checker both know of how long the host waits. */
final class CheckPatience {
  private CheckPatience() {}

  /** The time that a checker gains by saying that the batch must wait there. */
  static long excusedMs(long micros, long waitMs) {
    return Math.min(waitMs, Timings.CHECK_SLACK_MS + micros / 1000);
  }

  /**
   * When a checker first says that it is still at it. Its host waits in any case for twice the
   * batch's time, what it has excused, and the slack. So an earlier sign would change nothing.
   */
  static long firstSignMs(JobPace pace, long micros, long toldWaitMs) {
    long awaitedMs = 2 * (micros / 1000) + excusedMs(micros, toldWaitMs);
    return Math.clamp(awaitedMs, Timings.STILL_WANTED_MS, pace.stillWantedMs());
  }
}
