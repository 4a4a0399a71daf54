package quarry.core.keepers.storage;

/**
 * Whether a result has too few confirmed copies, and not just because its holders are being asked.
 */
public final class Shortage {
  private boolean holds;
  private boolean hadEnough;

  public boolean holds() {
    return holds;
  }

  /** {@code isSettled} says that no more confirmations are to be expected soon. */
  public void note(boolean hasEnough, boolean isSettled) {
    hadEnough |= hasEnough;
    holds = !hasEnough && (holds || hadEnough || isSettled);
  }

  public void askAllAgain() {
    hadEnough = false;
  }
}
