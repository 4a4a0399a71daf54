package quarry.core.keepers;

/**
 * Whether a result has too few confirmed copies, and not just because its holders are being asked.
 */
final class Shortage {
  private boolean holds;
  private boolean hadEnough;

  boolean holds() {
    return holds;
  }

  /** {@code isSettled} says that no more confirmations are to be expected soon. */
  void note(boolean hasEnough, boolean isSettled) {
    hadEnough |= hasEnough;
    holds = !hasEnough && (holds || hadEnough || isSettled);
  }

  void askAllAgain() {
    hadEnough = false;
  }
}
