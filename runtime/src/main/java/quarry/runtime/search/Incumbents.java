package quarry.runtime.search;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;

/** The best leaves of the latest searches by branch and bound. */
public final class Incumbents {
  private static final int MAX_SEARCHES = 4096;

  private final Map<Hash, Incumbent> bySearch = new LinkedHashMap<>(4, 0.75f, true);

  /** Of the latest search whose first step was cut here. So each search has one in the grid. */
  private @Nullable Scout scout;

  synchronized Incumbent of(Hash search) {
    if (bySearch.size() > MAX_SEARCHES) {
      bySearch.remove(bySearch.keySet().iterator().next());
    }
    return bySearch.computeIfAbsent(search, _ -> new Incumbent());
  }

  /** Takes the place of any other. */
  synchronized void keep(Scout scout) {
    this.scout = scout;
  }

  synchronized void dismissScout() {
    scout = null;
  }

  synchronized @Nullable Scout scoutOf(Hash search) {
    return scout != null && scout.search.equals(search) ? scout : null;
  }

  synchronized void forget(Hash search) {
    bySearch.remove(search);
  }
}
