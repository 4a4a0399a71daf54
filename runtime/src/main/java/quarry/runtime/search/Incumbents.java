package quarry.runtime.search;

import java.util.LinkedHashMap;
import java.util.Map;
import quarry.model.Hash;

/** The best leaves of the latest searches by branch and bound. */
public final class Incumbents {
  private static final int MAX_SEARCHES = 4096;

  private final Map<Hash, Incumbent> bySearch = new LinkedHashMap<>(4, 0.75f, true);

  synchronized Incumbent of(Hash search) {
    if (bySearch.size() > MAX_SEARCHES) {
      bySearch.remove(bySearch.keySet().iterator().next());
    }
    return bySearch.computeIfAbsent(search, _ -> new Incumbent());
  }

  synchronized void forget(Hash search) {
    bySearch.remove(search);
  }
}
