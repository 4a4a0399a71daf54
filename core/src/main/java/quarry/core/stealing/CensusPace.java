package quarry.core.stealing;

import java.util.function.LongToIntFunction;
import quarry.wire.StealingMessage.Usage;

/**
 * How often a busy peer reports to a board, and so hears the census. In a large grid each steady
 * peer has the reports of twenty, so a peer whose researchers have their shares reports seldom.
 */
final class CensusPace {
  static final int USUAL_MS = 1_000;
  private static final int SETTLED_MS = 4_000;
  private static final int LARGE_GRID_CENTICORES = 100_000;

  /** A researcher within this ratio of the level has about their share. */
  private static final double SETTLED_WITHIN = 1.6;

  private CensusPace() {}

  /** For a peer that was told these totals of its own researchers. */
  static int periodMs(Usage totals, LongToIntFunction sharesOf) {
    double level = totals.getLevel() / 100.0;
    for (long researcher : totals.getResearchersList()) {
      double cores =
          Census.coresUpTo(totals, Census.firstRow(totals, researcher), Long.MAX_VALUE)
              / sharesOf.applyAsInt(researcher);
      if (cores * SETTLED_WITHIN < level || cores > SETTLED_WITHIN * level) {
        return USUAL_MS;
      }
    }
    return longestMs(totals);
  }

  static int longestMs(Usage totals) {
    return totals.getTotal() < LARGE_GRID_CENTICORES ? USUAL_MS : SETTLED_MS;
  }
}
