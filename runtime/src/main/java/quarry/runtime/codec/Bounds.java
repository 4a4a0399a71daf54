package quarry.runtime.codec;

import java.lang.invoke.MethodHandle;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.JdkFields;

/**
 * The order of a sorted set or map, as it travels: its comparator, or for a view such as {@code
 * subMap} an array of that, the first key, whether it is included, and the same for the last. Null
 * in place of true or false leaves that end open.
 */
@SuppressWarnings({"unchecked", "NullAway"}) // Keys and comparators may be null.
final class Bounds {
  private static final Class<?> ASCENDING = new TreeMap<>().headMap(0).getClass();
  private static final Class<?> SUB_MAP = ASCENDING.getSuperclass();
  private static final MethodHandle[] FIELDS =
      Stream.of("fromStart", "lo", "loInclusive", "toEnd", "hi", "hiInclusive")
          .map(name -> JdkFields.getter(SUB_MAP, name))
          .toArray(MethodHandle[]::new);

  private Bounds() {}

  private static @Nullable Object subMapOf(Object sorted) {
    Object view = sorted;
    while (view != null && !SUB_MAP.isInstance(view)) {
      view = Views.shownBy(view);
    }
    return view;
  }

  /** Whether the job could see the call to its comparator that {@link #narrow} makes. */
  static boolean disturbsItsOrder(Object sorted) {
    if (!(subMapOf(sorted) instanceof NavigableMap<?, ?> view
        && view.comparator() != null
        && of(view, view.comparator()) instanceof Object[] ends)) {
      return false;
    }
    Object key = ends[2] == null ? ends[3] : ends[1];
    return Watch.isChangedBy(view.comparator(), () -> comparatorOf(ends).compare(key, key));
  }

  static @Nullable Object of(Object sorted, @Nullable Comparator<?> order) {
    Object view = subMapOf(sorted);
    if (view == null || ((boolean) read(view, 0) && (boolean) read(view, 3))) {
      return order;
    }
    int first = view.getClass() == ASCENDING ? 0 : 3;
    int last = 3 - first;
    return new Object[] {
      order,
      read(view, first + 1),
      inclusion(view, first),
      read(view, last + 1),
      inclusion(view, last)
    };
  }

  static boolean isSubMap(Object view) {
    return SUB_MAP.isInstance(view);
  }

  static boolean isDescending(Object subMap) {
    return subMap.getClass() != ASCENDING;
  }

  private static @Nullable Object inclusion(Object view, int end) {
    return (boolean) read(view, end) ? null : read(view, end + 2);
  }

  private static Object read(Object view, int field) {
    return JdkFields.read(FIELDS[field], view);
  }

  static Comparator<Object> comparatorOf(@Nullable Object order) {
    return (Comparator<Object>) (order instanceof Object[] bounds ? bounds[0] : order);
  }

  static NavigableMap<Object, Object> narrow(NavigableMap<Object, Object> map, Object order) {
    if (!(order instanceof Object[] ends)) {
      return map;
    } else if (ends[2] == null) {
      return map.headMap(ends[3], (boolean) ends[4]);
    }
    return ends[4] == null
        ? map.tailMap(ends[1], (boolean) ends[2])
        : map.subMap(ends[1], (boolean) ends[2], ends[3], (boolean) ends[4]);
  }

  static NavigableSet<Object> narrow(NavigableSet<Object> set, Object order) {
    if (!(order instanceof Object[] ends)) {
      return set;
    } else if (ends[2] == null) {
      return set.headSet(ends[3], (boolean) ends[4]);
    }
    return ends[4] == null
        ? set.tailSet(ends[1], (boolean) ends[2])
        : set.subSet(ends[1], (boolean) ends[2], ends[3], (boolean) ends[4]);
  }
}
