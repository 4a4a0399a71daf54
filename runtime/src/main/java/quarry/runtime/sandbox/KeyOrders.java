package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the order of a set or map in a memo's key out of the value, since equal keys may have other
 * orders. A miss may go through one only if it is in the {@link FixedOrder}. {@link OrderSites}
 * writes the calls.
 */
public final class KeyOrders {
  /** The tables in one piece of a key that are out of order, and the miss's copies of them. */
  private record Piece(int depth, int number, List<Object> tables) {}

  private final Statics statics;
  private final List<Piece> pieces = new ArrayList<>();

  /** For each of those tables, how many pieces hold it. */
  private final IdentityHashMap<Object, Integer> disordered = new IdentityHashMap<>(0);

  KeyOrders(Statics statics) {
    this.statics = statics;
  }

  /** For rewritten code: a miss starts, and the object is the piece of its key with that number. */
  public static void keyHolds(@Nullable Object object, int number) {
    Misses misses = Misses.here();
    if (misses != null && !KeyWatch.isFixed(object)) {
      misses.orders.replace(object, number, misses.depth);
    }
  }

  private void replace(@Nullable Object object, int number, int depth) {
    for (int i = pieces.size() - 1; i >= 0 && pieces.get(i).depth >= depth; i--) {
      if (pieces.get(i).depth > depth || pieces.get(i).number == number) {
        pieces
            .remove(i)
            .tables
            .forEach(it -> disordered.compute(it, (_, n) -> n == null || n == 1 ? null : n - 1));
      }
    }
    if (object instanceof List<?> list
        && !(list instanceof JobObject)
        && KeyWatch.areLeaves(list)) {
      return;
    }
    List<Object> parts = new ArrayList<>();
    statics.keyClasses.forEachPart(object, true, parts::add);
    parts.removeIf(part ->
        !(part instanceof Set || part instanceof Map)
            || isSorted(part)
            || statics.order.holds(part));
    if (!parts.isEmpty()) {
      pieces.add(new Piece(depth, number, new ArrayList<>()));
      parts.forEach(this::addDisordered);
    }
  }

  private void addDisordered(Object table) {
    Object bottom = bottomOf(table);
    pieces.getLast().tables.add(bottom);
    disordered.merge(bottom, 1, Integer::sum);
  }

  /** For rewritten code: precedes a call of the author's that goes through the object. */
  public static void goingThrough(@Nullable Object object) {
    if (isDisordered(object)) {
      Statics.own(Meter.current())
          .blame(
              Guards.here()
                  + " goes through a set or map in the key of a static memo table, which takes two"
                  + " orders of it for one key: make it a TreeSet or a TreeMap, or use a list as the key");
    }
  }

  /** For rewritten code: the same for a library, which goes through its own tables to hash them. */
  public static void libraryGoingThrough(@Nullable Object object) {
    if (isDisordered(object) && object != null && !(bottomOf(object) instanceof JobObject)) {
      goingThrough(object);
    }
  }

  /** For rewritten code: a call has put the elements of the one into the other. */
  public static void copied(@Nullable Object target, @Nullable Object source) {
    if (target == null || !isDisordered(source) || isSorted(target)) {
      return;
    }
    if ((target instanceof Set || target instanceof Map) && !isLinked(bottomOf(target))) {
      Statics.own(Meter.current()).misses.orders.addDisordered(target);
    } else {
      goingThrough(source);
    }
  }

  /** Whether Java says in which order it iterates. */
  static boolean isLinked(Object table) {
    return table.getClass() == LinkedHashSet.class || table.getClass() == LinkedHashMap.class;
  }

  private static boolean isSorted(Object table) {
    Object bottom = bottomOf(table);
    return bottom instanceof SortedSet || bottom instanceof SortedMap;
  }

  private static boolean isDisordered(@Nullable Object object) {
    OwnStatics own = Meter.current().own;
    return own != null
        && own.misses.depth > 0
        && !own.misses.orders.disordered.isEmpty()
        && (object instanceof Collection || object instanceof Map)
        && own.misses.orders.disordered.containsKey(bottomOf(object));
  }

  static Object bottomOf(Object object) {
    Object shown = JdkViews.inside(object);
    return shown == null ? object : bottomOf(shown);
  }
}
