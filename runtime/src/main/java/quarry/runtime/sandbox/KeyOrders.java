package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the order of a set or map in a memo's key out of the value, since equal keys may have other
 * orders. Java leaves a hash table's order open, so a miss sees it in the {@link FixedOrder}. A
 * linked one must be in that order already. {@link OrderSites} writes the calls.
 */
public final class KeyOrders {
  private static final int ELEMENT_FUEL = 40;

  /** The tables in one piece of a key, whose miss began at that depth. */
  private record Piece(int depth, int number, List<Object> tables) {}

  private final Statics statics;
  private final List<Piece> pieces = new ArrayList<>();

  /** For each of those tables, how many pieces hold it. */
  private final IdentityHashMap<Object, Integer> inKeys = new IdentityHashMap<>(0);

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
            .forEach(it -> inKeys.compute(it, (_, n) -> n == null || n == 1 ? null : n - 1));
      }
    }
    if (object instanceof List<?> list
        && !(list instanceof JobObject)
        && KeyWatch.areLeaves(list)) {
      return;
    }
    List<Object> tables = new ArrayList<>();
    statics.keyClasses.forEachPart(
        object,
        true,
        part -> {
          Object table = part instanceof Set || part instanceof Map ? tableBehind(part) : null;
          if (table != null) {
            tables.add(table);
            inKeys.merge(table, 1, Integer::sum);
          }
        });
    pieces.add(new Piece(depth, number, tables));
  }

  /** For rewritten code: what a call that only reads its operand gets in its place. */
  public static @Nullable Object inOrder(@Nullable Object operand) {
    Object table = tableInKey(operand);
    List<Integer> order = table == null ? List.of() : orderOf(table);
    if (operand == null || table == null || (order != null && order.isEmpty())) {
      return operand;
    } else if (order == null || isLinked(table) || table instanceof JobObject) {
      blame();
      return operand;
    } else if (operand instanceof Map<?, ?> map) {
      Map<Object, Object> copy = new HashTables.OfKeys<>();
      arranged(map.entrySet(), order).forEach(it -> copy.put(it.getKey(), it.getValue()));
      return copy;
    }
    List<?> elements = arranged((Collection<?>) operand, order);
    return operand instanceof Set
        ? new HashTables.OfElements<>(elements)
        : Collections.unmodifiableCollection(elements);
  }

  /** For rewritten code: the same for {@code iterator}, which could write to the copy. */
  @SuppressWarnings({"ReferenceEquality", "serial"})
  public static @Nullable Object toIterate(@Nullable Object operand) {
    Object copy = inOrder(operand);
    if (copy == operand || !(copy instanceof Collection<?> elements)) {
      return operand;
    }
    return new HashSet<>() {
      @Override
      public Iterator<Object> iterator() {
        return withoutRemove(elements.iterator());
      }
    };
  }

  private static Iterator<Object> withoutRemove(Iterator<?> elements) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return elements.hasNext();
      }

      @Override
      public Object next() {
        return elements.next();
      }

      @Override
      public void remove() {
        throw Guards.forbiddenHere("changes the key of a static memo table: change a copy");
      }
    };
  }

  /** For rewritten code: precedes a call that sees the order, and cannot be given a copy. */
  public static void mustBeInOrder(@Nullable Object operand) {
    Object table = tableInKey(operand);
    if (table != null && !isInOrder(table)) {
      blame();
    }
  }

  /** Whether Java says in which order it iterates. */
  static boolean isLinked(Object table) {
    return table.getClass() == LinkedHashSet.class || table.getClass() == LinkedHashMap.class;
  }

  static boolean isInOrder(Object table) {
    return List.of().equals(orderOf(table));
  }

  /** The positions of its keys in the fixed order: none if they are in it, and null for a tie. */
  private static @Nullable List<Integer> orderOf(Object table) {
    Collection<?> keys = table instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) table;
    Meter.current().charge((long) ELEMENT_FUEL * keys.size());
    List<FixedOrder.Rank> ranks = keys.stream().map(FixedOrder::rankOf).toList();
    if (ascend(ranks)) {
      return List.of();
    }
    List<Integer> order =
        IntStream.range(0, ranks.size())
            .boxed()
            .sorted(Comparator.comparing(ranks::get, FixedOrder.ASCENDING))
            .toList();
    return ascend(arranged(ranks, order)) ? order : null;
  }

  private static boolean ascend(List<FixedOrder.Rank> ranks) {
    return IntStream.range(1, ranks.size())
        .allMatch(i -> FixedOrder.ASCENDING.compare(ranks.get(i - 1), ranks.get(i)) < 0);
  }

  private static <E> List<E> arranged(Collection<E> elements, List<Integer> order) {
    return order.stream().map(new ArrayList<>(elements)::get).toList();
  }

  /** The hash table that the object is or shows, if a running miss has that in its key. */
  private static @Nullable Object tableInKey(@Nullable Object object) {
    OwnStatics own = Meter.current().own;
    if (own == null || own.misses.depth == 0 || own.misses.orders.inKeys.isEmpty()) {
      return null;
    }
    Object table =
        object instanceof Collection || object instanceof Map ? tableBehind(object) : null;
    return own.misses.orders.inKeys.containsKey(table) ? table : null;
  }

  private static @Nullable Object tableBehind(@Nullable Object object) {
    return object == null || object instanceof HashSet || object instanceof HashMap
        ? object
        : tableBehind(JdkViews.inside(object));
  }

  private static void blame() {
    Statics.own(Meter.current())
        .blame(
            Guards.here()
                + " goes through a set or map in the key of a static memo table, which takes two"
                + " orders of it for one key: use a list as the key");
  }
}
