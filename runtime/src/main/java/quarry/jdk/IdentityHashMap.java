package quarry.jdk;

import java.util.AbstractMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** It iterates in the order of insertion. */
public class IdentityHashMap<K, V> extends AbstractMap<K, V> {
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

  private final Map<Key, Entry<K, V>> table = new HashMap<>();

  public IdentityHashMap() {}

  public IdentityHashMap(int unusedCapacity) {}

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
    return values().stream().map(Key::new).anyMatch(new Key(value)::equals);
  }

  @Override
  public @Nullable V put(K key, V value) {
    return valueOf(table.put(new Key(key), new SimpleEntry<>(key, value)));
  }

  @Override
  public @Nullable V remove(@Nullable Object key) {
    return valueOf(table.remove(new Key(key)));
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return new Snapshots<>(table, Entry::getValue);
  }

  private @Nullable V valueOf(@Nullable Entry<K, V> entry) {
    return entry == null ? null : entry.getValue();
  }
}
