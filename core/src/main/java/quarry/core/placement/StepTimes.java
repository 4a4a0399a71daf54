package quarry.core.placement;

import quarry.core.kernel.Timings;

/** How long one job's steps have been. */
public final class StepTimes {
  /** A waiting task that is still running after this long is heavy, and so are those beside it. */
  static final long HEAVY_JOIN_MS = 20;

  private long longestMs;
  private long joinMicros;
  private boolean hasSeenOutcome;

  /** Of those that have finished. A running one is not passed on, as it may be hung. */
  public long longestMs() {
    return longestMs;
  }

  /** Takes a peer's word, up to a point. */
  public void heard(long stepMs) {
    longestMs = Math.max(longestMs, Math.min(stepMs, Timings.LONGEST_STEP_MS / 2));
  }

  /** Until then, nothing shows how long its leaves are. */
  boolean hasSeenOutcome() {
    return hasSeenOutcome;
  }

  void sawOutcome() {
    hasSeenOutcome = true;
  }

  void ran(long micros) {
    longestMs = Math.max(longestMs, micros / 1000);
  }

  /** A waiting task has taken so long, with the tasks that it forwarded to. */
  void joined(long micros) {
    joinMicros += (Math.min(micros, 1000 * HEAVY_JOIN_MS) - joinMicros) / 4;
  }

  /** Whether its waiting tasks have lately been long enough to be worth moving. */
  boolean hasHeavyJoins() {
    return joinMicros > Timings.HEAVY_JOIN_MICROS;
  }
}
