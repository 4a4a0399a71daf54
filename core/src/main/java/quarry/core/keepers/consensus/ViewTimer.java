package quarry.core.keepers.consensus;

/** Says when a keeper should give a view up. Each view that fails doubles the next one's time. */
final class ViewTimer {
  private static final int FIRST_VIEW_TICKS = 3;
  private static final int MAX_DOUBLINGS = 3;

  private int timedView;
  private int viewTicks;
  private int failedViews;

  /** Returns whether the view's time is up. Time counts only while something is pending. */
  boolean tick(int view, boolean pending, int extraTicks) {
    if (!pending) {
      failedViews = 0;
    }
    if (!pending || timedView != view) {
      timedView = view;
      viewTicks = 0;
    }
    int limit = (FIRST_VIEW_TICKS << Math.min(failedViews, MAX_DOUBLINGS)) + extraTicks;
    if (pending && ++viewTicks == limit) {
      failedViews++;
    }
    return viewTicks >= limit;
  }

  void reset() {
    failedViews = 0;
    viewTicks = 0;
  }
}
