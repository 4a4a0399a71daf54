package quarry.runtime.engine;

import quarry.model.Cuts;
import quarry.runtime.sandbox.support.Meter;

/**
 * A step's try at its outcome, once its stack is too large for a frontier. A cut there leaves each
 * waiting task to be a step, which costs a grid far more than a tiny task does. So the step goes on
 * for as long as its tasks are tiny, and otherwise falls back to that cut.
 *
 * <p>The limits on fuel and bytes are the same for the host and the checker.
 */
final class Trial {
  private static final long FUEL_PER_CALL = Meter.FUEL_PER_MILLI / 10;
  private static final long FIRST_FUEL = 2 * Meter.FUEL_PER_MILLI;
  private static final long MAX_FUEL = Cuts.MAX_FUEL / 2;

  /** Of all the tasks and values that pass through its stack. */
  private static final long MAX_BYTES = 32 << 20;

  /** Fuel says little of the slowest code's time. */
  private static final long MAX_NANOS = 8_000_000_000L;

  private final long startCalls;
  private final long startFuel;
  private final long startNanos;
  private long bytes;

  Trial(long calls, long fuel, long nowNanos) {
    startCalls = calls;
    startFuel = fuel;
    startNanos = nowNanos;
  }

  void count(long moreBytes) {
    bytes += moreBytes;
  }

  boolean isSpent(long calls, long fuel) {
    long allowed = Math.min(MAX_FUEL, FIRST_FUEL + FUEL_PER_CALL * (calls - startCalls));
    return fuel - startFuel > allowed || fuel >= Cuts.MAX_FUEL || bytes > MAX_BYTES;
  }

  boolean isLate(long nowNanos) {
    return nowNanos - startNanos > MAX_NANOS;
  }
}
