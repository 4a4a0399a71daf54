package quarry.core.placement;

/**
 * Notices that a lender's loans of a job are many and short, as the cells of a graph are. It goes
 * on by their hints, so their certificates can wait for each other and share their signatures.
 */
final class LoanStream {
  private static final int MIN_LOANS = 32;

  /** A holder would have no second loan to add to a batch, after one that is out for longer. */
  private static final long SHORT_LOAN_MS = 200;

  /** Rises with each short loan and falls with each long one. */
  private int level;

  void hintedAfter(long lentMs) {
    level = Math.clamp(level + (lentMs <= SHORT_LOAN_MS ? 1 : -1), 0, 2 * MIN_LOANS);
  }

  boolean isFlowing() {
    return level >= MIN_LOANS;
  }
}
