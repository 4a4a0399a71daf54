package quarry.runtime.search;

import java.util.Arrays;

/**
 * One step's view of what this worker has proved about positions. A look into the large table
 * misses every cache, and costs more than a small search. So it is used only at plies whose
 * searches have lately been large, and a table that fits in the cache holds the rest.
 */
final class Scores {
  private static final int LARGE_VISITS = 32;

  /** The average at a ply is a sum over about so many of its latest searches. */
  private static final int AVERAGED = 16;

  // What was found last: bounds on the score, and how many plies their proof takes.
  int least;
  int most;
  int height;

  private final Table.Cursor small;
  private final Table.Cursor large;
  private final int[] visits = new int[Visit.MAX_PLIES + 2];

  Scores(Tables tables) {
    small = tables.small().cursor();
    large = tables.large().cursor();
    Arrays.fill(visits, AVERAGED * LARGE_VISITS);
  }

  boolean isLarge(int ply) {
    return visits[ply] >= AVERAGED * LARGE_VISITS;
  }

  /** {@code far} says whether it is worth a look into the large table. */
  boolean find(long high, long low, int ply, boolean far) {
    Table.Cursor found =
        small.find(high, low) ? small : far && large.find(high, low) ? large : null;
    if (found == null || ply + found.height > Visit.MAX_PLIES) {
      return false;
    }
    least = (int) (found.value >> Integer.SIZE);
    most = (int) found.value;
    height = found.height;
    return true;
  }

  /** Keeps the bounds and the height that the fields hold. */
  void put(long high, long low, int ply, long work) {
    long bounds = ((long) least << Integer.SIZE) | Integer.toUnsignedLong(most);
    visits[ply] += (int) Math.min(work, 32 * LARGE_VISITS) - visits[ply] / AVERAGED;
    small.put(high, low, bounds, 0, height, 1);
    if (work >= LARGE_VISITS) {
      large.put(high, low, bounds, 0, height, work);
    }
  }
}
