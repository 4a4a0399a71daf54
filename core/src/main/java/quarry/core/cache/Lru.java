package quarry.core.cache;

import java.util.LinkedHashMap;
import java.util.Map;

/** A map that forgets its least recently used entry when it is full. */
public final class Lru<K, V> extends LinkedHashMap<K, V> {
  private final int capacity;

  public Lru(int capacity) {
    super(4, 0.75f, true);
    this.capacity = capacity;
  }

  @Override
  protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
    return size() > capacity;
  }
}
