package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries that one task's memos have marked as known while their misses are still at work, as
 * in {@code seen[n] = true; return memo[n] = f(next[n])}. If another miss finds such an entry, the
 * two are in a cycle, and what they remember depends on where the first task entered it.
 */
public final class OpenEntries {
  /** {@code among} is null for a key that was open already. */
  private record Entry(
      int table, int depth, @Nullable Map<@Nullable Object, Integer> among, @Nullable Object key) {}

  private final List<Entry> open = new ArrayList<>();

  /** By table, then by what holds the entry, then by key: the depth of the miss. */
  private final Map<Integer, IdentityHashMap<@Nullable Object, Map<@Nullable Object, Integer>>>
      depths = new HashMap<>();

  /**
   * For rewritten code: a miss stores an entry, and has more to do.
   *
   * @param holder as for {@link Misses#stored}, but a static table stands for itself
   */
  public static void opens(@Nullable Object holder, @Nullable Object key, int table) {
    Misses misses = Misses.here();
    if (misses != null && misses.isLasting(holder, table)) {
      Map<@Nullable Object, Integer> among =
          misses
              .open
              .depths
              .computeIfAbsent(table, _ -> new IdentityHashMap<>())
              .computeIfAbsent(holder, OpenEntries::mapLike);
      boolean isNew = among.putIfAbsent(key, misses.depth) == null;
      misses.open.open.add(new Entry(table, misses.depth, isNew ? among : null, key));
    }
  }

  /** For rewritten code: precedes the lookup that tells a hit from a miss. */
  public static void looksUp(@Nullable Object holder, @Nullable Object key, int table) {
    Meter meter = Meter.current();
    OwnStatics own = meter.own;
    var holders = own == null ? null : own.misses.open.depths.get(table);
    var among = holders == null ? null : holders.get(holder);
    Integer depth = among == null || among.isEmpty() ? null : among.get(key);
    // What a miss sees of its own entry is the same in every task.
    if (own != null && depth != null && depth + 1 != own.misses.depth) {
      own.blame(
          Guards.here()
              + " finds an entry of "
              + meter.statics.memos.get(table).id()
              + " that is still being worked out, so what is remembered depends on which task comes"
              + " first: make the table a local variable, or fill it in a static initialiser");
    }
  }

  /** The table's misses at that depth are over. */
  void close(int table, int depth) {
    while (!open.isEmpty() && open.getLast().table == table && open.getLast().depth >= depth) {
      Entry entry = open.removeLast();
      if (entry.among != null) {
        entry.among.remove(entry.key);
      }
    }
  }

  /** A throw has ended the misses from that depth on. Sets the bits of their tables. */
  void abandon(int depth, BitSet tables) {
    while (!open.isEmpty() && open.getLast().depth >= depth) {
      tables.set(open.getLast().table);
      close(open.getLast().table, depth);
    }
  }

  /** Whether an exception has left one of the table's entries half made. */
  boolean hasAny(int table) {
    return open.stream().anyMatch(entry -> entry.table == table);
  }

  @SuppressWarnings("unchecked")
  private static Map<@Nullable Object, Integer> mapLike(@Nullable Object holder) {
    return holder instanceof SortedMap<?, ?> sorted
        ? new TreeMap<>((Comparator<@Nullable Object>) sorted.comparator())
        : new HashTables.OfKeys<>();
  }
}
