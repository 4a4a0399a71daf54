package quarry.runtime.codec;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds a tree or a heap from elements in the order that it had, without asking its comparator.
 * That may count its calls, or go by data that has changed since the elements were added.
 */
@SuppressWarnings({"NullAway", "NonApiType", "JdkObsolete"}) // Keys and comparators may be null.
final class Presorted {
  private Presorted() {}

  static TreeSet<Object> set(Comparator<Object> order, List<Object> elements) {
    return new TreeSet<>(new Run<>(order, elements));
  }

  static PriorityQueue<Object> heap(Comparator<Object> order, List<Object> elements) {
    return new PriorityQueue<>(new Run<>(order, elements));
  }

  /** The parts are keys and values in turn. */
  static TreeMap<Object, Object> map(Comparator<Object> order, List<Object> parts) {
    List<Map.Entry<Object, Object>> entries =
        IntStream.range(0, Math.ceilDiv(parts.size(), 2))
            .<Map.Entry<Object, Object>>mapToObj(
                i -> new AbstractMap.SimpleEntry<>(parts.get(2 * i), parts.get(2 * i + 1)))
            .toList();
    return new TreeMap<>(new Entries(order, new Run<>(null, entries)));
  }

  /** Whether a tree or heap of that kind could have come to hold the parts by adding them. */
  @SuppressWarnings("unchecked")
  static boolean isInOrder(Kind kind, List<@Nullable Object> parts) {
    if (kind != Kind.HEAP && kind != Kind.TREE_SET && kind != Kind.TREE_MAP) {
      return true;
    }
    Comparator<Object> order =
        Objects.requireNonNullElse(
            (Comparator<Object>) parts.getFirst(), (a, b) -> ((Comparable<Object>) a).compareTo(b));
    List<Object> rest = parts.subList(kind.header, parts.size());
    int each = kind.partsPerElement();
    return IntStream.range(1, rest.size() / each)
        .allMatch(i ->
            kind == Kind.HEAP
                ? order.compare(rest.get((i - 1) / 2), rest.get(i)) <= 0
                : order.compare(rest.get((i - 1) * each), rest.get(i * each)) < 0);
  }

  private static UnsupportedOperationException unused() {
    return new UnsupportedOperationException("it is only there to be copied");
  }

  private static final class Run<E> extends AbstractSet<E> implements SortedSet<E> {
    private final Comparator<Object> order;
    private final List<E> elements;

    Run(Comparator<Object> order, List<E> elements) {
      this.order = order;
      this.elements = elements;
    }

    @Override
    public Iterator<E> iterator() {
      return elements.iterator();
    }

    @Override
    public int size() {
      return elements.size();
    }

    @Override
    public Comparator<Object> comparator() {
      return order;
    }

    @Override
    public SortedSet<E> subSet(E from, E to) {
      throw unused();
    }

    @Override
    public SortedSet<E> headSet(E to) {
      throw unused();
    }

    @Override
    public SortedSet<E> tailSet(E from) {
      throw unused();
    }

    @Override
    public E first() {
      throw unused();
    }

    @Override
    public E last() {
      throw unused();
    }
  }

  private static final class Entries extends AbstractMap<Object, Object>
      implements SortedMap<Object, Object> {
    private final Comparator<Object> order;
    private final Set<Map.Entry<Object, Object>> entries;

    Entries(Comparator<Object> order, Set<Map.Entry<Object, Object>> entries) {
      this.order = order;
      this.entries = entries;
    }

    @Override
    public Set<Map.Entry<Object, Object>> entrySet() {
      return entries;
    }

    @Override
    public Comparator<Object> comparator() {
      return order;
    }

    @Override
    public SortedMap<Object, Object> subMap(Object from, Object to) {
      throw unused();
    }

    @Override
    public SortedMap<Object, Object> headMap(Object to) {
      throw unused();
    }

    @Override
    public SortedMap<Object, Object> tailMap(Object from) {
      throw unused();
    }

    @Override
    public Object firstKey() {
      throw unused();
    }

    @Override
    public Object lastKey() {
      throw unused();
    }
  }
}
