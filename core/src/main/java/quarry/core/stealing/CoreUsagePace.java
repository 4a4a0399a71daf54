package quarry.core.stealing;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import quarry.wire.StealingMessage.Usage;

/**
 * How often a busy peer reports to a board, and so hears the census. In a large grid each steady
 * peer has the reports of twenty, so a peer whose researchers have their shares reports seldom.
 * Boards tell each other of such researchers as seldom.
 */
final class CoreUsagePace {
  static final int USUAL_MS = 1_000;
  private static final int SETTLED_MS = 4_000;
  private static final int LARGE_GRID_CENTICORES = 100_000;

  /** A researcher within this ratio of the level has about their share. */
  private static final double SETTLED_WITHIN = 1.6;

  private CoreUsagePace() {}

  /**
   * For a peer that was told these totals of its own researchers. Only one with spare tasks of an
   * unsettled researcher can move cores for them or from them. Most such jobs are in their tails.
   */
  static int periodMs(Usage totals, LongToIntFunction sharesOf, LongPredicate hasSpareTasks) {
    return unsettled(totals, sharesOf).stream().anyMatch(hasSpareTasks::test)
        ? USUAL_MS
        : longestMs(totals);
  }

  /** The researchers who are far from their shares. */
  static List<Long> unsettled(Usage totals, LongToIntFunction sharesOf) {
    double level = totals.getLevel() / 100.0;
    List<Long> unsettled = new ArrayList<>();
    for (int row = 0; row < totals.getResearchersCount(); row++) {
      long researcher = totals.getResearchers(row);
      if (row == 0 || researcher != totals.getResearchers(row - 1)) {
        double cores =
            CoreUsage.coresUpTo(totals, row, Long.MAX_VALUE) / sharesOf.applyAsInt(researcher);
        if (cores * SETTLED_WITHIN < level || cores > SETTLED_WITHIN * level) {
          unsettled.add(researcher);
        }
      }
    }
    return unsettled;
  }

  static int longestMs(Usage totals) {
    return totals.getTotal() < LARGE_GRID_CENTICORES ? USUAL_MS : SETTLED_MS;
  }
}
