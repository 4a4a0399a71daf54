package quarry.runtime.sandbox.support;

import org.jspecify.annotations.Nullable;

/**
 * What the newest stream will pay for its source when it ends, on top of the older open streams.
 */
record StreamDebt(long fuel, long maxFuel, int depth, @Nullable StreamDebt older) {
  /** A stream that is dropped or iterated never ends, so the oldest debts must not pile up. */
  private static final int MAX_DEPTH = 64;

  private static final long MAX_FUEL = 1L << 50;

  static StreamDebt of(long fuel, @Nullable StreamDebt older) {
    if (older != null && older.depth == MAX_DEPTH) {
      return of(fuel, of(total(older), null).atMost(older.oldest().maxFuel));
    }
    return new StreamDebt(
        Math.min(fuel, MAX_FUEL), MAX_FUEL, older == null ? 1 : older.depth + 1, older);
  }

  static long total(@Nullable StreamDebt debt) {
    long total = 0;
    for (StreamDebt it = debt; it != null; it = it.older) {
      total = Math.min(total + it.fuel, it.maxFuel);
    }
    return total;
  }

  /** The bound also covers the sources that the stream opens as it runs. */
  StreamDebt atMost(long bound) {
    return new StreamDebt(Math.min(fuel, bound), bound, depth, older);
  }

  private StreamDebt oldest() {
    return older == null ? this : older.oldest();
  }
}
