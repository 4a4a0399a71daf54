package quarry.core.certification;

import quarry.core.kernel.Clock;

/**
 * Notices short loans that follow each other closely, as the cells of a graph do. Their lender goes
 * on by their hints, so their certificates can wait for each other.
 */
final class LoanStream {
  private static final int MIN_LOANS = 4;

  /** The most between the ends of two loans of a stream. */
  private static final long GAP_MS = 50;

  /** The first of a batch waits no longer than this for the others. */
  private static final long BATCH_MS = 200;

  private final Clock clock;
  private int loans;
  private long lastMs;
  private long batchSinceMs;
  private boolean isTimed;

  LoanStream(Clock clock) {
    this.clock = clock;
    lastMs = clock.nowMs();
  }

  /** Anything but such a loan ends the stream. */
  void queued(boolean isShortLoan, boolean startsBatch) {
    long nowMs = clock.nowMs();
    loans = isShortLoan && nowMs - lastMs <= GAP_MS ? loans + 1 : 0;
    lastMs = nowMs;
    batchSinceMs = startsBatch ? nowMs : batchSinceMs;
  }

  /** Whether the batch should wait for the next loan. If so, an event comes when that is over. */
  boolean holdsBatch() {
    long untilMs = Math.min(lastMs + GAP_MS, batchSinceMs + BATCH_MS);
    boolean holds = loans >= MIN_LOANS && clock.nowMs() < untilMs;
    if (holds && !isTimed) {
      isTimed = true;
      clock.after(untilMs - clock.nowMs(), () -> isTimed = false);
    }
    return holds;
  }
}
