package quarry.runtime.sandbox.support;

import static quarry.runtime.sandbox.support.FrozenCollections.adopt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.BaseStream;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's factories and collectors. Their sets and maps are in insertion order, as the JDK's is
 * salted or by address. An initialiser's can be frozen, and none writes to what is frozen.
 */
public final class Ordered {
  private Ordered() {}

  // A step has one thread, and a lock on a frozen collection would be shared with other steps.

  public static <E> List<E> unlocked(List<E> list) {
    return list;
  }

  public static <E> Set<E> unlocked(Set<E> set) {
    return set;
  }

  public static <K, V> Map<K, V> unlocked(Map<K, V> map) {
    return map;
  }

  public static Set<Object> setOf(Object[] elements) {
    Set<Object> set = copyOf(Arrays.asList(elements));
    Set<Object> seen = new HashSet<>();
    for (int i = 0; set.size() < elements.length && i < elements.length; i++) {
      if (!seen.add(elements[i])) {
        throw new IllegalArgumentException("duplicate element: " + Texts.valueOf(elements[i]));
      }
    }
    return set;
  }

  public static <E> Set<E> copyOf(Collection<E> elements) {
    if (elements instanceof Set<E> same
        && JdkViews.inside(same) instanceof HashTables.WithoutNulls) {
      return same;
    }
    Set<E> set = new HashTables.WithoutNulls<>();
    set.addAll(List.copyOf(elements));
    return Collections.unmodifiableSet(adopt(set));
  }

  public static Map<Object, Object> mapOf(Object[] keysAndValues) {
    Map<Object, Object> map = new HashTables.WithoutNullKeys<>();
    for (int i = 0; i < keysAndValues.length; i += 2) {
      putOnce(map, keysAndValues[i], keysAndValues[i + 1]);
    }
    return Collections.unmodifiableMap(adopt(map));
  }

  public static Map<Object, Object> ofEntries(Map.Entry<?, ?>[] entries) {
    return mapOf(Stream.of(entries).flatMap(e -> Stream.of(e.getKey(), e.getValue())).toArray());
  }

  public static <K, V> Map<K, V> copyOf(Map<K, V> entries) {
    if (JdkViews.inside(entries) instanceof HashTables.WithoutNullKeys) {
      return entries;
    }
    Map<K, V> map = new HashTables.WithoutNullKeys<>();
    entries.forEach((key, value) -> putOnce(map, key, value));
    return Collections.unmodifiableMap(adopt(map));
  }

  /** An initialiser's array may still be frozen. */
  @SuppressWarnings("unchecked")
  public static List<Object> asList(Object[] array) {
    List<Object> list = Arrays.asList(array);
    return Initialisers.areRunning() || Frozen.isReadOnly(array)
        ? (List<Object>) GuardedViews.of(list, array)
        : list;
  }

  public static boolean addAll(Collection<Object> collection, Object[] elements) {
    return Collections.addAll(writableContainer(collection), elements);
  }

  public static Object[] toArray(Collection<?> elements, IntFunction<Object[]> maker) {
    return elements.toArray(writable(maker));
  }

  public static Object[] toArray(Stream<?> elements, IntFunction<Object[]> maker) {
    return elements.toArray(writable(maker));
  }

  /** The JDK's {@code sort} takes another type of array than this {@code parallelSort} does. */
  public static void parallelSort(Comparable<?>[] array) {
    Arrays.sort(array);
  }

  public static void parallelSort(Comparable<?>[] array, int from, int to) {
    Arrays.sort(array, from, to);
  }

  /** For rewritten code: the JDK makes a stream parallel if a job's own stream says that it is. */
  public static void makeSequential(@Nullable BaseStream<?, ?> stream) {
    if (stream != null && !JobClassLoader.defined(stream.getClass())) {
      var _ = stream.sequential();
    }
  }

  private static IntFunction<Object[]> writable(IntFunction<Object[]> maker) {
    return length -> {
      Object[] array = maker.apply(length);
      Guards.writing(array);
      return array;
    };
  }

  /** The JDK is about to write to it, and these two kinds have no barrier of their own. */
  private static <C> C writableContainer(C container) {
    FrozenCollections.writingIfEnumSet(container);
    if (container != null && container.getClass().isArray()) {
      Guards.writingArgument(container);
    }
    return container;
  }

  private static <K, V> Map<K, V> newMap() {
    return adopt(new HashTables.OfKeys<>());
  }

  public static <T> Collector<T, ?, List<T>> toList() {
    return Collectors.toCollection(() -> adopt(new ArrayList<>()));
  }

  public static <T, C extends Collection<T>> Collector<T, ?, C> toCollection(Supplier<C> maker) {
    return Collectors.toCollection(() -> writableContainer(maker.get()));
  }

  public static <T> Collector<T, ?, Map<Boolean, List<T>>> partitioningBy(Predicate<T> test) {
    return Collectors.partitioningBy(test, toList());
  }

  public static <T> Collector<T, ?, Set<T>> toSet() {
    return Collectors.toCollection(() -> adopt(new HashTables.OfElements<>()));
  }

  public static <T> Collector<T, ?, Set<T>> toUnmodifiableSet() {
    return Collectors.collectingAndThen(Collectors.<T>toList(), Ordered::copyOf);
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<T, K> key, Function<T, V> value) {
    return Collector.<T, Map<K, V>>of(
        Ordered::newMap,
        (map, element) -> {
          K k = key.apply(element);
          V v = Objects.requireNonNull(value.apply(element));
          V old = map.putIfAbsent(k, v);
          if (old != null) {
            throw new IllegalStateException(
                "Duplicate key %s (attempted merging values %s and %s)"
                    .formatted(Texts.valueOf(k), Texts.valueOf(old), Texts.valueOf(v)));
          }
        },
        (first, _) -> first); // Every stream of a job is sequential.
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<T, K> key, Function<T, V> value, BinaryOperator<V> merge) {
    return Collectors.toMap(key, value, merge, Ordered::newMap);
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(
      Function<T, K> key, Function<T, V> value) {
    return Collectors.collectingAndThen(toMap(key, value), Ordered::copyOf);
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(
      Function<T, K> key, Function<T, V> value, BinaryOperator<V> merge) {
    return Collectors.collectingAndThen(toMap(key, value, merge), Ordered::copyOf);
  }

  public static <T, K> Collector<T, ?, Map<K, List<T>>> groupingBy(Function<T, K> key) {
    return groupingBy(key, toList());
  }

  public static <T, K, D> Collector<T, ?, Map<K, D>> groupingBy(
      Function<T, K> key, Collector<T, ?, D> downstream) {
    return Collectors.groupingBy(key, Ordered::newMap, guarded(downstream));
  }

  public static <T, K, D> Collector<T, ?, Map<K, D>> groupingBy(
      Function<T, K> key, Supplier<Map<K, D>> maker, Collector<T, ?, D> downstream) {
    return Collectors.groupingBy(key, maker, guarded(downstream));
  }

  public static <T, D> Collector<T, ?, Map<Boolean, D>> partitioningBy(
      Predicate<T> test, Collector<T, ?, D> downstream) {
    return Collectors.partitioningBy(test, guarded(downstream));
  }

  /**
   * For each collector that keeps its groups in a map. The job may have filled that map, at any
   * depth, so a group's container may be any object, such as a frozen array.
   */
  private static <T, A, D> Collector<T, A, D> guarded(Collector<T, A, D> downstream) {
    BiConsumer<A, T> accumulator = downstream.accumulator();
    return Collector.of(
        downstream.supplier(),
        (A group, T element) -> accumulator.accept(writableContainer(group), element),
        downstream.combiner(),
        downstream.finisher(),
        downstream.characteristics().toArray(Collector.Characteristics[]::new));
  }

  private static <K, V> void putOnce(Map<K, V> map, K key, V value) {
    if (map.put(Objects.requireNonNull(key), Objects.requireNonNull(value)) != null) {
      throw new IllegalArgumentException("duplicate key: " + Texts.valueOf(key));
    }
  }
}
