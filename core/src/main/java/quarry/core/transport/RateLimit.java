package quarry.core.transport;

/** Spaces actions out to a rate, after a burst of two seconds' worth. */
public final class RateLimit {
  private static final long BURST_MS = 2000;

  private final double msEach;
  private double paidUntilMs;

  public RateLimit(int perSecond) {
    msEach = 1000.0 / perSecond;
  }

  /** Books one action, and says how long it must wait. */
  public long delayMs(long nowMs) {
    return delayMs(nowMs, 1);
  }

  public long delayMs(long nowMs, double actions) {
    paidUntilMs = Math.max(paidUntilMs, (double) nowMs) + actions * msEach;
    return Math.max(0, (long) paidUntilMs - nowMs - BURST_MS);
  }
}
