package quarry.core.kernel;

/**
 * Holds something to a rate, after a burst. Each use adds its cost to a debt, which is a time and
 * shrinks as time passes.
 */
public final class RateLimit {
  private final double msEach;
  private final long burstMs;
  private double paidUntilMs = Double.NEGATIVE_INFINITY;

  /** One unit costs {@code msEach}, and nothing waits for a debt of up to {@code burstMs}. */
  public RateLimit(double msEach, long burstMs) {
    this.msEach = msEach;
    this.burstMs = burstMs;
  }

  /** With a burst of two seconds' worth. */
  public static RateLimit perSecond(int units) {
    return new RateLimit(1000.0 / units, 2000);
  }

  public void charge(long nowMs, double units) {
    paidUntilMs = Math.max(paidUntilMs, (double) nowMs) + units * msEach;
  }

  /** Charges the units, and says how long they must wait. */
  public long book(long nowMs, double units) {
    charge(nowMs, units);
    return delayMs(nowMs);
  }

  /** Raises or lowers the debt to lie within these bounds. */
  public void clampDebt(long nowMs, long leastMs, long mostMs) {
    paidUntilMs = Math.clamp(paidUntilMs, (double) (nowMs + leastMs), (double) (nowMs + mostMs));
  }

  public long debtMs(long nowMs) {
    return (long) Math.max(paidUntilMs, (double) nowMs) - nowMs;
  }

  /** Until the debt is within the burst again. */
  public long delayMs(long nowMs) {
    return Math.max(0, debtMs(nowMs) - burstMs);
  }

  /** Whether any of the burst is left. */
  public boolean hasRoom(long nowMs) {
    return debtMs(nowMs) < burstMs;
  }

  /** How many whole units fit into what is left of the burst. Negative if it is overdrawn. */
  public long affordable(long nowMs) {
    return (long) ((double) (burstMs - debtMs(nowMs)) / msEach);
  }
}
