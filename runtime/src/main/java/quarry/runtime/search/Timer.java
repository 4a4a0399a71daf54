package quarry.runtime.search;

import java.util.function.BooleanSupplier;
import quarry.model.Cuts;
import quarry.wire.StepOrder;

/** Says when a search's step should end. It bears on no result, since the cut says where it did. */
final class Timer {
  static final long MS = 1_000_000;

  /** Some tens of microseconds of work. */
  private static final long READ_FUEL = 200_000;

  /** Each step unpacks the problem anew, so its clock starts only after a few times that long. */
  private static final int SETUPS = 4;

  private final Engine engine;
  private final Calls calls;
  private final StepOrder order;
  private final long delayNanos;
  private long startNanos;
  private long nextReadFuel;

  /** The fuel of the step's longest {@link CyclicProbe}. */
  long stake;

  /** At the latest reading. */
  long ageNanos;

  Timer(SearchStep step, StepOrder order) {
    engine = step.engine;
    calls = step.calls;
    delayNanos = SETUPS * step.setupNanos;
    this.order = order;
    restart();
  }

  void restart() {
    startNanos = engine.nanos() + delayNanos;
    ageNanos = 0;
  }

  /** Reads the clock if enough work has been done since the last time, and says whether it did. */
  boolean ticks() {
    if (calls.fuel < nextReadFuel) {
      return false;
    }
    nextReadFuel = calls.fuel + READ_FUEL;
    age();
    return true;
  }

  /** Reads the clock. */
  long age() {
    ageNanos = engine.nanos() - startNanos;
    return ageNanos;
  }

  boolean isEager() {
    return order.getEager() || engine.isHurried();
  }

  /** Gives what says whether a circuit that begins now has to be given up. */
  BooleanSupplier beginCircuit() {
    long fuelBefore = calls.fuel;
    return () -> {
      stake = Math.max(stake, calls.fuel - fuelBefore);
      return ticks() && isSpent();
    };
  }

  /** Whether work that cannot be cut has to be given up. */
  boolean isSpent() {
    return order.hasMaxFuel()
        ? givesUp(true)
        : Cuts.isNearlyTooLongToCheck(ageNanos, calls.fuel, stake, calls.visits);
  }

  /** Whether following a given cut has taken more than a check may, or than a host should. */
  boolean givesUp(boolean hasTable) {
    long fuel = Cuts.beyondStake(calls.fuel, stake, Cuts.maxStake(order));
    return order.hasMaxFuel()
        ? fuel > (hasTable ? Cuts.maxFuelWithTable(order) : order.getMaxFuel())
            || Cuts.isTooLongToCheck(fuel, calls.visits)
        : ageNanos > 4 * Cuts.LONGEST_MS * MS;
  }
}
