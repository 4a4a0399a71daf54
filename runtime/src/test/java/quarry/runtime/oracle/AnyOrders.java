package quarry.runtime.oracle;

import java.util.ArrayList;
import java.util.List;

/**
 * Counts through the choices of which task each {@code any} of a run tries first, as an odometer
 * does. It starts with the leftmost for all.
 */
final class AnyOrders {
  private final List<Integer> firsts = new ArrayList<>();
  private final List<Integer> counts = new ArrayList<>();

  /** The run has come to its next {@code any}. */
  int firstOf(int count) {
    counts.add(count);
    if (firsts.size() < counts.size()) {
      firsts.add(0);
    }
    return firsts.get(counts.size() - 1);
  }

  /** Follows a run. False if that was the last choice. */
  boolean advance() {
    for (int i = counts.size() - 1; i >= 0; i--) {
      if (firsts.get(i) + 1 < counts.get(i)) {
        firsts.set(i, firsts.get(i) + 1);
        firsts.subList(i + 1, firsts.size()).clear();
        counts.clear();
        return true;
      }
    }
    return false;
  }
}
