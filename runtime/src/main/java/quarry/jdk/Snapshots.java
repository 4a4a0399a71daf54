package quarry.jdk;

import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A view of a table's entries. Each iterator shows those that there were when it was made, and
 * still are.
 */
class Snapshots<K, V, E> extends AbstractSet<E> {
  private final Map<K, V> table;
  private final Function<Map.Entry<K, V>, E> shown;

  Snapshots(Map<K, V> table, Function<Map.Entry<K, V>, E> shown) {
    this.table = table;
    this.shown = shown;
  }

  @Override
  public int size() {
    return table.size();
  }

  @Override
  public Iterator<E> iterator() {
    Iterator<Map.Entry<K, V>> entries = new ArrayList<>(table.entrySet()).iterator();
    return new Iterator<>() {
      // The keys that have changed, which the table still has and does not find.
      private @Nullable List<K> lost;

      private Map.@Nullable Entry<K, V> latest;

      private Map.@Nullable Entry<K, V> coming;

      @Override
      public boolean hasNext() {
        while (coming == null && entries.hasNext()) {
          Map.Entry<K, V> entry = entries.next();
          coming = table.containsKey(entry.getKey()) || isLost(entry.getKey()) ? entry : null;
        }
        return coming != null;
      }

      private boolean isLost(K key) {
        if (lost == null) {
          lost = new ArrayList<>(table.keySet());
          lost.removeAll(table.keySet());
        }
        return lost.contains(key);
      }

      @Override
      public E next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        latest = Objects.requireNonNull(coming);
        coming = null;
        return shown.apply(latest);
      }

      @Override
      public void remove() {
        if (latest == null) {
          throw new IllegalStateException();
        }
        table.remove(latest.getKey());
        latest = null;
      }
    };
  }
}
