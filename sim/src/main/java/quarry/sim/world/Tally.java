package quarry.sim.world;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** One machine's sums by kind of traffic. A map for each machine would miss the cache. */
public final class Tally {
  private static final Map<String, Integer> PLACES = new ConcurrentHashMap<>();
  private static final AtomicInteger NEXT_PLACE = new AtomicInteger();

  private long[] sums = {};

  /** Where the kind stands in every tally. */
  static int placeOf(String kind) {
    // computeIfAbsent alone may lock a bin.
    Integer known = PLACES.get(kind);
    return known != null ? known : PLACES.computeIfAbsent(kind, _ -> NEXT_PLACE.getAndIncrement());
  }

  void add(int place, long amount) {
    if (place >= sums.length) {
      sums = Arrays.copyOf(sums, NEXT_PLACE.get());
    }
    sums[place] += amount;
  }

  /** Leaves out the kinds that it has none of. */
  public Map<String, Long> byKind() {
    Map<String, Long> some = new TreeMap<>();
    PLACES.forEach((kind, place) -> {
      if (place < sums.length && sums[place] != 0) {
        some.put(kind, sums[place]);
      }
    });
    return some;
  }
}
