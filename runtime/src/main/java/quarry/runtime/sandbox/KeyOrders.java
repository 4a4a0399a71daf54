package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the order of a set or map in a memo's key out of the value, since equal keys may have other
 * orders. A miss may go through one only if it is in the {@link FixedOrder}, or while {@link Turns}
 * watches. {@link OrderSites} writes the calls.
 */
public final class KeyOrders {
  /** One piece of a key, its tables that are out of order, and the miss's copies of those. */
  private record Piece(
      int depth, int number, Object object, Set<Object> tables, Set<Object> copies) {}

  static final String IN_A_KEY =
      " a set or map in the key of a static memo table, which takes two orders of it"
          + " for one key: make it a TreeSet or a TreeMap, or use a list as the key";

  /** The watched loops that have not come to the end of their table, outermost first. */
  final List<Turns> unfinished = new ArrayList<>(0);

  private final Statics statics;
  private final List<Piece> pieces = new ArrayList<>();

  /** For each of those tables, how many pieces hold it. */
  private final IdentityHashMap<Object, Integer> disordered = new IdentityHashMap<>(0);

  /** Whether a miss has gone through any other table, so that a value may follow its order. */
  private boolean hasUsedAnOrder;

  KeyOrders(Statics statics) {
    this.statics = statics;
  }

  /** For rewritten code: a miss starts, and the object is the piece of its key with that number. */
  public static void keyHolds(@Nullable Object object, int number) {
    Misses misses = Misses.here();
    if (misses != null && object != null && !KeyWatch.isFixed(object)) {
      misses.orders.replace(object, number, misses.depth);
    }
  }

  /**
   * For rewritten code: the piece of a key is looked up in a table that tasks empty. Plain Java
   * empties it at other times, so it may miss where the task has a hit.
   */
  public static void lookingUp(@Nullable Object object) {
    Misses misses = Misses.here();
    if (misses != null
        && misses.orders.hasUsedAnOrder
        && !KeyWatch.isFixed(object)
        && !misses.orders.disorderedIn(object).isEmpty()) {
      Statics.own(Meter.current()).blame(Guards.here() + " looks up" + IN_A_KEY);
    }
  }

  private void replace(Object object, int number, int depth) {
    var piece = new Piece(depth, number, object, identitySet(), identitySet());
    for (int i = pieces.size() - 1; i >= 0 && pieces.get(i).depth >= depth; i--) {
      if (pieces.get(i).depth > depth || pieces.get(i).number == number) {
        Piece old = pieces.remove(i);
        if (old.depth == depth && Identity.same(old.object, object)) {
          // The work may have begun before the lookup.
          old.copies.forEach(copy -> mark(copy, piece.copies));
        }
        old.tables.forEach(this::unmark);
        old.copies.forEach(this::unmark);
      }
    }
    disorderedIn(object).forEach(table -> mark(table, piece.tables));
    if (!piece.tables.isEmpty() || !piece.copies.isEmpty()) {
      pieces.add(piece);
    }
  }

  private List<Object> disorderedIn(@Nullable Object piece) {
    if (piece instanceof List<?> list && !(list instanceof JobObject) && KeyWatch.areLeaves(list)) {
      return List.of();
    }
    List<Object> parts = new ArrayList<>();
    statics.keyClasses.forEachPart(piece, true, parts::add);
    parts.removeIf(part -> !isTable(part) || statics.order.holds(part));
    return parts;
  }

  private void mark(Object table, Set<Object> among) {
    if (among.add(bottomOf(table))) {
      disordered.merge(bottomOf(table), 1, Integer::sum);
    }
  }

  private void unmark(Object bottom) {
    disordered.compute(bottom, (_, n) -> n == null || n == 1 ? null : n - 1);
  }

  /** The copy is marked for as long as the innermost miss runs that has its source. */
  private void markCopy(Object copy, Object source, int depth) {
    Object bottom = bottomOf(source);
    pieces.reversed().stream()
        .filter(
            it -> it.depth < depth && (it.tables.contains(bottom) || it.copies.contains(bottom)))
        .findFirst()
        .ifPresent(piece -> mark(copy, piece.copies));
  }

  /** The object is a part of a value of that memo's, which plain Java would give to later tasks. */
  void mustNotKeep(Object part, int table) {
    if (!disordered.isEmpty()
        && isTable(part)
        && disordered.containsKey(bottomOf(part))
        && (part instanceof Map<?, ?> map ? map.size() : ((Set<?>) part).size()) > 1) {
      Statics.own(Meter.current())
          .blame(
              statics.memos.get(table).place()
                  + " keeps in its value, itself or as a copy,"
                  + IN_A_KEY);
    }
  }

  /**
   * For rewritten code: a call is about to go through the object. Gives it if its order must not
   * show, and otherwise null. A library goes through its own tables to hash them.
   */
  public static @Nullable Object ifDisordered(@Nullable Object object, boolean isAuthorsCall) {
    OwnStatics own = Meter.current().own;
    if (own == null
        || own.misses.depth == 0
        || !(object instanceof Collection || object instanceof Map)) {
      return null;
    }
    Object bottom = bottomOf(object);
    if (!isAuthorsCall && bottom instanceof JobObject) {
      return null;
    } else if (isDisordered(object)) {
      return object;
    }
    own.misses.orders.hasUsedAnOrder |= isTable(bottom);
    return null;
  }

  /** For rewritten code: precedes a call that goes through the object. */
  public static void goingThrough(@Nullable Object object) {
    if (ifDisordered(object, true) != null) {
      Statics.own(Meter.current()).blame(Guards.here() + " goes through" + IN_A_KEY);
    }
  }

  /** For rewritten code: precedes {@code remove}, which takes the first such of a map's values. */
  public static void removingFrom(@Nullable Object object) {
    if (!isTable(object)) {
      goingThrough(object);
    }
  }

  /** For rewritten code: a call may ask the other about each element of the table in turn. */
  public static void asking(@Nullable Object table, @Nullable Object other) {
    if (table != null && isJobs(other)) {
      goingThrough(table);
    }
  }

  /** For rewritten code: a call has put the elements of the one into the other. */
  public static void copied(@Nullable Object target, @Nullable Object source) {
    if (target == null || source == null) {
      return;
    }
    if (!isTable(target) || isLinked(bottomOf(target)) || isJobs(target)) {
      goingThrough(source);
    } else if (bottomOf(target) instanceof SortedMap<?, ?> sorted) {
      goingThrough(
          ifDisordered(source, true) != null && Ties.mayShow(source, sorted.comparator())
              ? source
              : null);
    } else if (isDisordered(source)) {
      Misses misses = Statics.own(Meter.current()).misses;
      misses.orders.markCopy(target, source, misses.depth);
    }
  }

  /** For rewritten code: a library has made a view or a copy of a table, which may be its own. */
  public static void derived(@Nullable Object made, @Nullable Object table) {
    if (made != null && table != null && isJobs(table) && ifDisordered(table, true) != null) {
      Misses misses = Statics.own(Meter.current()).misses;
      misses.orders.markCopy(made, table, misses.depth);
    }
  }

  /** For rewritten code: a library is given the object. What it does with its own is not seen. */
  public static void handingOver(@Nullable Object object) {
    if (isJobs(object)) {
      goingThrough(object);
    }
  }

  private static boolean isTable(@Nullable Object object) {
    return object instanceof Set || object instanceof Map;
  }

  private static Set<Object> identitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>(1));
  }

  /** Whether its methods are the author's or a library's. */
  private static boolean isJobs(@Nullable Object table) {
    return table != null && JobClassLoader.defined(bottomOf(table).getClass());
  }

  /** Whether Java says in which order it iterates. */
  private static boolean isLinked(Object table) {
    return table.getClass() == LinkedHashSet.class || table.getClass() == LinkedHashMap.class;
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
