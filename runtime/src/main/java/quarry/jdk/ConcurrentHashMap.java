package quarry.jdk;

import java.io.Serializable;
import java.util.AbstractMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** It takes no null, and its iterators show the entries that it had when they were made. */
@SuppressWarnings("serial")
public class ConcurrentHashMap<K, V> extends AbstractMap<K, V>
    implements ConcurrentMap<K, V>, Serializable {
  private final Map<K, V> table = new HashMap<>();

  public ConcurrentHashMap() {}

  public ConcurrentHashMap(int capacity) {
    this(capacity, 1, 1);
  }

  public ConcurrentHashMap(int capacity, float load, int threads) {
    if (capacity < 0 || Float.isNaN(load) || load <= 0 || threads <= 0) {
      throw new IllegalArgumentException();
    }
  }

  public ConcurrentHashMap(Map<? extends K, ? extends V> entries) {
    addAll(entries);
  }

  @Override
  public void putAll(Map<? extends K, ? extends V> entries) {
    addAll(entries);
  }

  /** A subclass's {@code put} is not asked. */
  private void addAll(Map<? extends K, ? extends V> entries) {
    for (Entry<? extends K, ? extends V> entry : entries.entrySet()) {
      table.put(Objects.requireNonNull(entry.getKey()), Objects.requireNonNull(entry.getValue()));
    }
  }

  @Override
  public void replaceAll(BiFunction<? super K, ? super V, ? extends V> function) {
    Objects.requireNonNull(function);
    for (Entry<K, V> entry : new Snapshots<K, V, Entry<K, V>>(table, it -> it)) {
      V next = function.apply(entry.getKey(), entry.getValue());
      table.replace(entry.getKey(), Objects.requireNonNull(next));
    }
  }

  @Override
  public void clear() {
    table.clear();
  }

  @Override
  public @Nullable V get(Object key) {
    return table.get(Objects.requireNonNull(key));
  }

  @Override
  public boolean containsKey(Object key) {
    return table.containsKey(Objects.requireNonNull(key));
  }

  @Override
  public @Nullable V compute(
      K key, BiFunction<? super K, ? super @Nullable V, ? extends @Nullable V> function) {
    Objects.requireNonNull(function);
    return update(key, old -> function.apply(key, old));
  }

  @Override
  public @Nullable V computeIfAbsent(K key, Function<? super K, ? extends @Nullable V> function) {
    Objects.requireNonNull(function);
    V old = table.get(Objects.requireNonNull(key));
    return old != null ? old : update(key, _ -> function.apply(key));
  }

  @Override
  public @Nullable V computeIfPresent(
      K key, BiFunction<? super K, ? super V, ? extends @Nullable V> function) {
    Objects.requireNonNull(function);
    return update(key, old -> old == null ? null : function.apply(key, old));
  }

  @Override
  public @Nullable V merge(
      K key, V value, BiFunction<? super V, ? super V, ? extends @Nullable V> function) {
    Objects.requireNonNull(value);
    Objects.requireNonNull(function);
    return update(key, old -> old == null ? value : function.apply(old, value));
  }

  /** The function may add other keys, and a subclass's {@code get} is not asked. */
  private @Nullable V update(K key, Function<@Nullable V, @Nullable V> function) {
    V old = table.get(Objects.requireNonNull(key));
    V next = function.apply(old);
    if (next != null) {
      table.put(key, next);
    } else if (old != null) {
      table.remove(key);
    }
    return next;
  }

  @Override
  public @Nullable V put(K key, V value) {
    return table.put(Objects.requireNonNull(key), Objects.requireNonNull(value));
  }

  @Override
  public @Nullable V putIfAbsent(K key, V value) {
    return table.putIfAbsent(Objects.requireNonNull(key), Objects.requireNonNull(value));
  }

  @Override
  public @Nullable V remove(Object key) {
    return table.remove(Objects.requireNonNull(key));
  }

  @Override
  public boolean remove(Object key, Object value) {
    return table.remove(Objects.requireNonNull(key), value);
  }

  @Override
  public @Nullable V replace(K key, V value) {
    return table.replace(Objects.requireNonNull(key), Objects.requireNonNull(value));
  }

  @Override
  public boolean replace(K key, V old, V value) {
    return table.replace(
        Objects.requireNonNull(key), Objects.requireNonNull(old), Objects.requireNonNull(value));
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return new Snapshots<>(table, entry -> copyOf(entry.getKey(), entry.getValue()));
  }

  @Override
  public boolean containsValue(Object value) {
    return table.containsValue(Objects.requireNonNull(value));
  }

  private Entry<K, V> copyOf(K key, V old) {
    return new SimpleEntry<>(key, table.getOrDefault(key, old)) {
      @Override
      public V setValue(V value) {
        put(key, value);
        return super.setValue(value);
      }
    };
  }
}
