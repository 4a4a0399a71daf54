package quarry.core.keepers.depots;

/** About the median time of one kind of errand. It shows up a depot that answers just in time. */
final class Pace {
  private static final double STEP = 1.1;
  private static final int UNUSUAL_TIMES = 4;

  private double usualMs = 250;

  /** It also counts the time in. */
  boolean isUnusual(long tookMs) {
    usualMs = (double) tookMs > usualMs ? usualMs * STEP : Math.max(1, usualMs / STEP);
    return tookMs > Errand.PATIENCE_MS && (double) tookMs > UNUSUAL_TIMES * usualMs;
  }
}
