package quarry.runtime.search;

import quarry.model.Hash;
import quarry.wire.ProbeCut.Favourite;
import quarry.wire.SearchTask;

/**
 * Guesses which player will win a probe: the one who has won most of its larger searches on this
 * worker, since a proof holds only positions that its winner wins. It bears on no result.
 */
final class Forecast {
  private static final int LEAST_VISITS = Integer.getInteger("fv", 256);
  private static final int LEAST_SEARCHES = Integer.getInteger("fs", 500);
  private static final int KEEP = Integer.getInteger("keep", 97);
  private static final int MARGIN = Integer.getInteger("mg", 55);

  /** In the table, it outlasts the positions. */
  private static final long WORK = 1L << 36;

  private final Table.Cursor table;
  private final long high;
  private final long low;

  // The searches won by the player who moves first in the game, and by the other.
  private long firsts;
  private long seconds;

  Forecast(SearchStep step) {
    SearchTask.Probe probe = step.task.getProbe();
    int above = probe.getPly() % 2 == 0 ? probe.getAbove() : -probe.getAbove() - 1;
    Hash name = step.named().add(above).hash();
    step.calls.print.take(com.google.protobuf.ByteString.EMPTY, name.a(), name.b());
    high = step.calls.print.high;
    low = step.calls.print.low;
    table = step.memory.tables().large().cursor();
    if (table.find(high, low)) {
      firsts = (table.value >>> Integer.SIZE) * KEEP / 100;
      seconds = Integer.toUnsignedLong((int) table.value) * KEEP / 100;
    }
  }

  void searched(int ply, boolean isAbove, long visits) {
    if (visits < LEAST_VISITS) {
      return;
    } else if (isAbove == (ply % 2 == 0)) {
      firsts++;
    } else {
      seconds++;
    }
  }

  Favourite favourite() {
    long all = firsts + seconds;
    if (all < LEAST_SEARCHES || 100 * Math.max(firsts, seconds) < MARGIN * all) {
      return Favourite.NEITHER;
    }
    return firsts > seconds ? Favourite.FIRST_PLAYER : Favourite.SECOND_PLAYER;
  }

  /** Leaves the counts to this worker's next step of the same probe. */
  void save() {
    table.put(high, low, (firsts << Integer.SIZE) | seconds, 0, 0, WORK);
  }
}
