package quarry.core.checks;

import quarry.core.kernel.Timings;

/**
 * How long this peer's tiny checks have lately taken to come back. One that takes several times
 * longer gets a second checker, which costs far less than waiting out a frozen one.
 */
final class VerdictTimes {
  private static final long LEAST_PATIENCE_MS = 100;
  private static final int FACTOR = 2;

  /** Each verdict takes this part off the longest time before it. */
  private static final int DECAY = 16;

  private long longestMs = Timings.CHECK_SLACK_MS;

  void add(long tookMs) {
    longestMs = Math.clamp(tookMs, longestMs - longestMs / DECAY, Timings.CHECK_SLACK_MS);
  }

  long slackMs() {
    return Math.clamp(FACTOR * longestMs, LEAST_PATIENCE_MS, Timings.CHECK_SLACK_MS);
  }
}
