package quarry.runtime.sandbox;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A sorted copy of a table shows that table's order if two of its keys tie: the first one wins. */
final class Ties {
  private static final int KEY_FUEL = 200;

  private Ties() {}

  /** {@code comparator} is null for the natural order. */
  @SuppressWarnings("unchecked") // The job has just sorted these keys by it.
  static boolean mayShow(Object table, @Nullable Object comparator) {
    Collection<?> keys = table instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) table;
    if (comparator == null && keys.stream().allMatch(Ties::tiesOnlyWithItsEqual)) {
      return false;
    }
    Comparator<Object> order =
        comparator == null
            ? (a, b) -> ((Comparable<Object>) a).compareTo(b)
            : (Comparator<Object>) comparator;
    Meter.current().charge((long) KEY_FUEL * keys.size());
    Snapshot state = Statics.own(Meter.current()).misses.newSnapshot();
    state.add(comparator);
    var sorted = new TreeSet<>(order);
    keys.forEach(sorted::add);
    Object[] all = sorted.toArray();
    for (int i = 1; i < all.length; i++) {
      if (order.compare(all[i - 1], all[i]) >= 0 || order.compare(all[i], all[i - 1]) <= 0) {
        return true;
      }
    }
    return all.length != keys.size() || state.hasChanged();
  }

  private static boolean tiesOnlyWithItsEqual(Object key) {
    return key instanceof Enum || (Identity.isPlainValue(key) && !(key instanceof BigDecimal));
  }
}
