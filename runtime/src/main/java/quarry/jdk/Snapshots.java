package quarry.jdk;

import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A view of a table's entries. Each iterator shows those that there were when it was made. */
final class Snapshots<K, V, E> extends AbstractSet<E> {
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
      private Map.@Nullable Entry<K, V> latest;

      @Override
      public boolean hasNext() {
        return entries.hasNext();
      }

      @Override
      public E next() {
        latest = entries.next();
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
