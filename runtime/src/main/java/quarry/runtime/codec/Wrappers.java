package quarry.runtime.codec;

import java.util.AbstractMap;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes apart what {@code Collections.unmodifiableList} and its kin give: a number for the method,
 * and the collection inside. That one travels as it would alone, with its class and comparator.
 */
final class Wrappers {
  private record Maker<T>(Class<T> type, Function<T, Object> wrap) {
    Object around(@Nullable Object inner) {
      return wrap.apply(type.cast(Objects.requireNonNull(inner)));
    }
  }

  /** The most specific first. */
  @SuppressWarnings("unchecked")
  private static final List<Maker<?>> MAKERS =
      List.of(
          new Maker<>(NavigableMap.class, Collections::unmodifiableNavigableMap),
          new Maker<>(SortedMap.class, Collections::unmodifiableSortedMap),
          new Maker<>(SequencedMap.class, Collections::unmodifiableSequencedMap),
          new Maker<>(Map.class, Collections::unmodifiableMap),
          new Maker<>(NavigableSet.class, Collections::unmodifiableNavigableSet),
          new Maker<>(SortedSet.class, Collections::unmodifiableSortedSet),
          new Maker<>(SequencedSet.class, Collections::unmodifiableSequencedSet),
          new Maker<>(Set.class, Collections::unmodifiableSet),
          new Maker<>(List.class, Collections::unmodifiableList),
          new Maker<>(SequencedCollection.class, Collections::unmodifiableSequencedCollection),
          new Maker<>(Collection.class, Collections::unmodifiableCollection));

  /** In place of a method's number: the entries of a read-only map, which are read-only too. */
  private static final int ENTRIES = -1;

  private static final Class<?> ENTRY_SET =
      Collections.unmodifiableMap(Map.of()).entrySet().getClass();

  private Wrappers() {}

  static List<Object> parts(Object wrapper) {
    int number = 0;
    while (!MAKERS.get(number).type.isInstance(wrapper)) {
      number++;
    }
    return List.of(
        wrapper.getClass() == ENTRY_SET ? ENTRIES : number,
        Objects.requireNonNull(Views.shownBy(wrapper)));
  }

  static Object build(List<@Nullable Object> parts) {
    int number = (int) Objects.requireNonNull(parts.get(0));
    Object inner = Objects.requireNonNull(parts.get(1));
    if (number != ENTRIES) {
      return MAKERS.get(number).around(inner);
    }
    // Only a read-only map makes such a set, and it asks its map for nothing else.
    return Collections.unmodifiableMap(
            new AbstractMap<>() {
              @Override
              @SuppressWarnings("unchecked")
              public Set<Map.Entry<Object, Object>> entrySet() {
                return (Set<Map.Entry<Object, Object>>) inner;
              }
            })
        .entrySet();
  }
}
