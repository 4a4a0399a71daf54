package quarry.sim.jobs;

import quarry.model.Cuts;
import quarry.sim.world.Engine;
import quarry.wire.StepOrder;

/**
 * Says where a step ends, by the rules of {@link Cuts}, as the real worker does. All is in fuel.
 */
final class Pace {
  static final long NEVER = Long.MAX_VALUE;

  /** No step starts a call after this, so that a check with no cut ends too. */
  private static final long MAX_FUEL = 4_000_000 * Engine.FUEL_PER_US;

  private final long callsBeforeCut;
  private final long fuelPerMs;
  private final long eagerFrom;
  private final long stretch;

  /** Until then no clock cuts it. */
  private final long leftAlone;

  Pace(StepOrder order, double speed, long eagerFrom) {
    this.eagerFrom = eagerFrom;
    stretch = Math.max(1, order.getStretch());
    callsBeforeCut = Cuts.callsBefore(order.getCut());
    fuelPerMs = (long) (1000 * Engine.FUEL_PER_US * speed);
    leftAlone = order.hasMaxFuel() ? NEVER : order.getCut().isEmpty() ? 0 : ms(4 * Cuts.LONGEST_MS);
  }

  /**
   * @param sparedFrom when the oldest join that has a task to spare was opened
   * @param finished what the subtree took that has just ended, if this call is its sibling
   */
  boolean cutsBefore(long calls, long fuel, boolean isSpawn, long sparedFrom, long finished) {
    if (calls >= callsBeforeCut || fuel >= MAX_FUEL) {
      return true;
    } else if (fuel < leftAlone) {
      return false;
    }
    return fuel >= ms(stretch * Cuts.LONGEST_MS)
        || (isSpawn
            && (fuel >= eagerCut(sparedFrom)
                || fuel >= ms(stretch * Cuts.LAST_TASK_MS)
                || (fuel >= ms(stretch * Cuts.STEP_MS)
                    && finished >= ms(stretch * Cuts.GRAIN_MS))));
  }

  /** When a call that starts at {@code fuel} would be cut from inside. */
  long cutInside(long fuel, long sparedFrom) {
    long cut = Math.min(eagerCut(sparedFrom), ms(stretch * Cuts.LONGEST_MS));
    return Math.max(leftAlone, Math.max(cut, fuel + ms(Cuts.EAGER_MS) / 2));
  }

  private long eagerCut(long sparedFrom) {
    return sparedFrom == NEVER ? NEVER : Math.max(eagerFrom, sparedFrom + ms(Cuts.EAGER_MS));
  }

  private long ms(long ms) {
    return ms * fuelPerMs;
  }
}
