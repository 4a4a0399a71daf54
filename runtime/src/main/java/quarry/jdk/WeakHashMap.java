package quarry.jdk;

import java.util.AbstractMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The collector never removes a key. */
public class WeakHashMap<K, V> extends AbstractMap<K, V> {
  private final Map<K, V> table = new HashMap<>();

  @Override
  public @Nullable V get(Object key) {
    return table.get(key);
  }

  @Override
  public boolean containsKey(Object key) {
    return table.containsKey(key);
  }

  @Override
  public @Nullable V put(K key, V value) {
    return table.put(key, value);
  }

  @Override
  public @Nullable V remove(Object key) {
    return table.remove(key);
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return table.entrySet();
  }
}
