package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Watches the keys of one task's memos. A hit is as good as a miss only if a key counts for its
 * contents alone, keeps those, and the miss leaves what the key was made from as it found it.
 */
public final class KeyWatch {
  /** An object of the caller's, as a running miss found it. */
  private record Source(int table, int depth, Snapshot snapshot) {}

  private final OwnStatics own;
  private final Statics statics;
  private final List<Source> sources = new ArrayList<>();

  /** By table, the keys that could change. */
  private final @Nullable Snapshot[] kept;

  KeyWatch(OwnStatics own, Statics statics) {
    this.own = own;
    this.statics = statics;
    kept = new Snapshot[statics.memos.size()];
  }

  /** For rewritten code: a miss starts, whose key shows the contents of the object. */
  public static void copiedFrom(@Nullable Object object, int table) {
    Misses misses = Misses.here();
    if (misses != null && !isFixed(object) && !misses.keys.isNoted(object, table)) {
      Snapshot snapshot = misses.newSnapshot();
      snapshot.add(object);
      misses.keys.sources.add(new Source(table, misses.depth, snapshot));
    }
  }

  /** A miss may start with a loop. */
  private boolean isNoted(@Nullable Object object, int table) {
    return object != null
        && sources.reversed().stream()
            .takeWhile(source -> source.table == table && source.depth == own.misses.depth)
            .anyMatch(source -> source.snapshot.contains(object));
  }

  /** The table's misses at that depth are over. */
  void close(int table, int depth) {
    while (!sources.isEmpty()
        && sources.getLast().table == table
        && sources.getLast().depth >= depth) {
      if (sources.removeLast().snapshot.hasChanged()) {
        blame(
            table,
            " changes its argument, which a later task that finds the key there would not do: change"
                + " a copy");
      }
    }
  }

  /**
   * The key is stored with a value that is about to be remembered. Gives those of its objects that
   * are the caller's own, and that {@code ==} may be given.
   */
  List<Object> take(@Nullable Object key, @Nullable Object value, Snapshot remembered, int table) {
    if (key != null
        && (key.getClass() == LinkedHashSet.class || key.getClass() == LinkedHashMap.class)) {
      blame(table, " takes two orders of a linked set or map for one key: use a list as the key");
    }
    if (!isFixed(key)) {
      Snapshot keys = kept[table] == null ? own.misses.newSnapshot() : kept[table];
      kept[table] = keys;
      keys.add(key);
    }
    Comparands comparands = statics.survey.comparands();
    if (comparands.isEmpty() || own.isBlamed() || !remembered.isNew(value)) {
      return List.of();
    }
    Snapshot parts = own.misses.newSnapshot();
    parts.add(key);
    return parts
        .objects()
        .filter(part -> comparands.mayCompare(part.getClass()))
        .filter(part -> !remembered.contains(part) && own.originalOf(part) == null)
        .toList();
  }

  /** The value is now remembered. A later caller would get the first one's objects in it. */
  void mustNotShow(List<Object> callers, Snapshot remembered, int table) {
    callers.stream()
        .filter(remembered::contains)
        .map(part -> statics.survey.comparands().placeOf(part.getClass()))
        .sorted()
        .findFirst()
        .ifPresent(comparison ->
            blame(
                table,
                " keeps its caller's key in a value, and "
                    + comparison
                    + " may compare that with ==, which would show which task came first: compare"
                    + " with equals, or make the table a local variable"));
  }

  boolean haveChanged(int table) {
    Snapshot keys = kept[table];
    return keys != null && keys.hasChanged();
  }

  private void blame(int table, String what) {
    Memos.Table memo = statics.memos.get(table);
    own.blame(memo.place() + ", in filling " + memo.id() + "," + what);
  }

  /** Most keys are such, and need no snapshot. */
  private static boolean isFixed(@Nullable Object key) {
    if (key instanceof JobRecord record) {
      return areLeaves(Arrays.asList(record.quarry$fields()));
    }
    return isLeaf(key)
        || (key instanceof List<?> list
            && StaticCopier.isImmutableCollection(list)
            && areLeaves(list));
  }

  private static boolean areLeaves(List<?> objects) {
    for (Object object : objects) {
      if (!isLeaf(object)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isLeaf(@Nullable Object object) {
    return object == null || StaticCopier.isImmutableLeaf(object);
  }
}
