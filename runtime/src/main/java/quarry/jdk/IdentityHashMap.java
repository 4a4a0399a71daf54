package quarry.jdk;

import java.io.Serializable;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** It iterates in the order of insertion. */
@SuppressWarnings("serial")
public class IdentityHashMap<K, V> extends AbstractMap<K, V> implements Cloneable, Serializable {
  private record Key(@Nullable Object object) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && key.object == object;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(object);
    }
  }

  private static final class Pair<K, V> implements Entry<K, V> {
    private final K key;
    private V value;

    Pair(K key, V value) {
      this.key = key;
      this.value = value;
    }

    @Override
    public K getKey() {
      return key;
    }

    @Override
    public V getValue() {
      return value;
    }

    @Override
    public V setValue(V next) {
      V old = value;
      value = next;
      return old;
    }

    @Override
    public String toString() {
      return key + "=" + value;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Entry<?, ?> entry
          && same(entry.getKey(), getKey())
          && same(entry.getValue(), getValue());
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(getKey()) ^ System.identityHashCode(getValue());
    }
  }

  /** A view that finds its elements by their keys' identity, and not by their {@code equals}. */
  private final class View<E> extends Snapshots<Key, Entry<K, V>, E> {
    private final Function<Object, @Nullable Entry<K, V>> finder;

    View(Function<Entry<K, V>, E> shown, Function<Object, @Nullable Entry<K, V>> finder) {
      super(table, entry -> shown.apply(table.getOrDefault(entry.getKey(), entry.getValue())));
      this.finder = finder;
    }

    @Override
    public boolean contains(Object element) {
      return finder.apply(element) != null;
    }

    @Override
    public boolean remove(Object element) {
      Entry<K, V> found = finder.apply(element);
      return found != null && table.remove(new Key(found.getKey())) != null;
    }

    @Override
    public boolean removeAll(Collection<?> elements) {
      return removeIf(elements::contains);
    }
  }

  private Map<Key, Entry<K, V>> table = new HashMap<>();

  public IdentityHashMap() {}

  public IdentityHashMap(int expectedSize) {
    if (expectedSize < 0) {
      throw new IllegalArgumentException("expectedMaxSize is negative: " + expectedSize);
    }
  }

  @Override
  @SuppressWarnings("unchecked")
  public Object clone() {
    try {
      var copy = (IdentityHashMap<K, V>) super.clone();
      copy.table = new HashMap<>();
      for (Entry<K, V> entry : table.values()) {
        copy.table.put(new Key(entry.getKey()), new Pair<>(entry.getKey(), entry.getValue()));
      }
      return copy;
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void clear() {
    table.clear();
  }

  @Override
  public @Nullable V get(@Nullable Object key) {
    return valueOf(table.get(new Key(key)));
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return table.containsKey(new Key(key));
  }

  @Override
  public boolean containsValue(@Nullable Object value) {
    return table.values().stream().anyMatch(it -> same(it.getValue(), value));
  }

  @Override
  public @Nullable V put(K key, V value) {
    Entry<K, V> old = table.putIfAbsent(new Key(key), new Pair<>(key, value));
    return old == null ? null : old.setValue(value);
  }

  @Override
  public @Nullable V remove(@Nullable Object key) {
    return valueOf(table.remove(new Key(key)));
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return new View<>(
        entry -> entry,
        it -> it instanceof Entry<?, ?> entry ? find(entry.getKey(), entry.getValue()) : null);
  }

  @Override
  public Set<K> keySet() {
    return new View<>(Entry::getKey, key -> table.get(new Key(key)));
  }

  @Override
  public Collection<V> values() {
    View<V> all =
        new View<>(
            Entry::getValue,
            value ->
                table.values().stream()
                    .filter(it -> same(it.getValue(), value))
                    .findFirst()
                    .orElse(null));
    return new AbstractCollection<>() {
      @Override
      public Iterator<V> iterator() {
        return all.iterator();
      }

      @Override
      public int size() {
        return all.size();
      }

      @Override
      public boolean contains(Object value) {
        return all.contains(value);
      }

      @Override
      public boolean remove(Object value) {
        return all.remove(value);
      }
    };
  }

  @Override
  public boolean remove(Object key, Object value) {
    return find(key, value) != null && table.remove(new Key(key)) != null;
  }

  @Override
  public boolean replace(K key, V old, V value) {
    Entry<K, V> found = find(key, old);
    if (found != null) {
      found.setValue(value);
    }
    return found != null;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Map<?, ?> map && entrySet().equals(map.entrySet());
  }

  @Override
  public int hashCode() {
    return entrySet().hashCode();
  }

  private @Nullable Entry<K, V> find(Object key, Object value) {
    Entry<K, V> entry = table.get(new Key(key));
    return entry != null && same(entry.getValue(), value) ? entry : null;
  }

  private static boolean same(@Nullable Object one, @Nullable Object other) {
    return new Key(one).equals(new Key(other));
  }

  private @Nullable V valueOf(@Nullable Entry<K, V> entry) {
    return entry == null ? null : entry.getValue();
  }
}
