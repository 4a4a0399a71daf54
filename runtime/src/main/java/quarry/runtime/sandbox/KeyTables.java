package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The sets and maps in the keys of one task's running misses, and the misses' copies of them. */
final class KeyTables {
  /** Ascending, from the least to the most that {@link KeyOrders} must see to. */
  enum Standing {
    OF_NO_KEY,
    /** It is in the {@link FixedOrder}, or was made from such a table. */
    ORDERED,
    DISORDERED
  }

  /** One piece of a key, with its tables and their copies, each as it lies behind any views. */
  private record Piece(
      int depth,
      int number,
      Object object,
      Map<Object, Standing> tables,
      Map<Object, Standing> copies) {
    Standing standingOf(Object bottom) {
      return worse(
          tables.getOrDefault(bottom, Standing.OF_NO_KEY),
          copies.getOrDefault(bottom, Standing.OF_NO_KEY));
    }
  }

  private final Statics statics;

  /** By depth. Those of a miss that is over stay until the next one begins. */
  private final List<Piece> pieces = new ArrayList<>();

  KeyTables(Statics statics) {
    this.statics = statics;
  }

  /** A miss begins within so many others, and these are the tables in that piece of its key. */
  void begin(Object object, int number, int depth, List<Object> tables) {
    var piece =
        new Piece(depth, number, object, new IdentityHashMap<>(1), new IdentityHashMap<>(1));
    for (int i = pieces.size() - 1; i >= 0 && pieces.get(i).depth >= depth; i--) {
      if (pieces.get(i).depth > depth || pieces.get(i).number == number) {
        Piece old = pieces.remove(i);
        if (old.depth == depth && Identity.same(old.object, object)) {
          // The work may have begun before the lookup.
          piece.copies.putAll(old.copies);
        }
      }
    }
    for (Object table : tables) {
      Standing standing = statics.order.holds(table) ? Standing.ORDERED : Standing.DISORDERED;
      piece.tables.merge(KeyOrders.bottomOf(table), standing, KeyTables::worse);
    }
    if (!piece.tables.isEmpty() || !piece.copies.isEmpty()) {
      pieces.add(piece);
    }
  }

  /** Among the misses that began below that depth. */
  Standing standingOf(Object table, int depth) {
    Object bottom = KeyOrders.bottomOf(table);
    Standing found = Standing.OF_NO_KEY;
    for (int i = 0; i < pieces.size() && pieces.get(i).depth < depth; i++) {
      found = worse(found, pieces.get(i).standingOf(bottom));
    }
    return found;
  }

  /** The copy counts for as long as the innermost miss runs that has its source. */
  void addCopy(Object copy, Standing standing, Object source, int depth) {
    Object bottom = KeyOrders.bottomOf(source);
    for (Piece piece : pieces.reversed()) {
      if (piece.depth < depth && piece.standingOf(bottom) != Standing.OF_NO_KEY) {
        piece.copies.merge(KeyOrders.bottomOf(copy), standing, KeyTables::worse);
        return;
      }
    }
  }

  /** The turns of a loop over the one have left the other in an order that follows from theirs. */
  void addMoved(Object moved, Object loopsTable, int depth) {
    addCopy(moved, Standing.DISORDERED, loopsTable, depth);
    pieces.forEach(piece -> piece.tables.replace(moved, Standing.DISORDERED));
  }

  static boolean isTable(@Nullable Object object) {
    return object instanceof Set || object instanceof Map;
  }

  private static Standing worse(Standing one, Standing other) {
    return one.compareTo(other) < 0 ? other : one;
  }
}
