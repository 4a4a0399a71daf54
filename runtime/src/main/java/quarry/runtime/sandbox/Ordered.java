package quarry.runtime.sandbox;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.BaseStream;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The JDK's set and map factories, but in insertion order: theirs is salted or by address. */
public final class Ordered {
  private Ordered() {}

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
    Set<E> set = new HashTables.WithoutNulls<>();
    set.addAll(List.copyOf(elements));
    return readOnly(Collections::unmodifiableSet, set);
  }

  public static Map<Object, Object> mapOf(Object[] keysAndValues) {
    Map<Object, Object> map = new HashTables.WithoutNullKeys<>();
    for (int i = 0; i < keysAndValues.length; i += 2) {
      putOnce(map, keysAndValues[i], keysAndValues[i + 1]);
    }
    return readOnly(Collections::unmodifiableMap, map);
  }

  public static Map<Object, Object> ofEntries(Map.Entry<?, ?>[] entries) {
    Map<Object, Object> map = new HashTables.WithoutNullKeys<>();
    for (Map.Entry<?, ?> entry : entries) {
      putOnce(map, entry.getKey(), entry.getValue());
    }
    return readOnly(Collections::unmodifiableMap, map);
  }

  public static <K, V> Map<K, V> copyOf(Map<K, V> entries) {
    Map<K, V> map = new HashTables.WithoutNullKeys<>();
    entries.forEach((key, value) -> putOnce(map, key, value));
    return readOnly(Collections::unmodifiableMap, map);
  }

  /** A list over a constant table cannot be written to. */
  public static List<Object> asList(Object[] array) {
    List<Object> list = Arrays.asList(array);
    return Frozen.isReadOnly(array) ? Collections.unmodifiableList(list) : list;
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

  public static <T> Collector<T, ?, Set<T>> toSet() {
    return Collectors.toCollection(HashTables.OfElements::new);
  }

  public static <T> Collector<T, ?, Set<T>> toUnmodifiableSet() {
    return Collectors.collectingAndThen(Collectors.<T>toList(), Ordered::copyOf);
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<T, K> key, Function<T, V> value) {
    return Collector.<T, Map<K, V>>of(
        HashTables.OfKeys::new,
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
    return Collectors.toMap(key, value, merge, HashTables.OfKeys::new);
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
    return groupingBy(key, Collectors.toList());
  }

  public static <T, K, D> Collector<T, ?, Map<K, D>> groupingBy(
      Function<T, K> key, Collector<T, ?, D> downstream) {
    return Collectors.groupingBy(key, HashTables.OfKeys::new, downstream);
  }

  private static <K, V> void putOnce(Map<K, V> map, K key, V value) {
    if (map.put(Objects.requireNonNull(key), Objects.requireNonNull(value)) != null) {
      throw new IllegalArgumentException("duplicate key: " + Texts.valueOf(key));
    }
  }

  private static <C> C readOnly(Function<C, C> viewOf, C contents) {
    C view = viewOf.apply(contents);
    Initialisers.composed(view, new Object[] {contents});
    return view;
  }
}
