package quarry.lab.solvers;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** Counts the games of Connect Four of some length, with a map of the positions seen. */
final class Games implements Solver {
  private static final int FORKED_PLIES = 3;

  private final Board board = new Board(7, 6);
  private final int length;

  @SuppressWarnings("ThreadLocalUsage") // Each search has tables of its own.
  private final ThreadLocal<Map<Long, Long>> tables = ThreadLocal.withInitial(HashMap::new);

  Games(int length) {
    this.length = length;
  }

  @Override
  public long solve(boolean forks) {
    long count = count(0, 0, length, forks ? FORKED_PLIES : 0, tables.get());
    tables.remove();
    return count;
  }

  private long count(long own, long taken, int left, int forkedPlies, Map<Long, Long> table) {
    long playable = board.playable(taken);
    if (left <= 1) {
      return left == 0 ? 1 : Long.bitCount(playable);
    } else if (forkedPlies > 0) {
      // No game ends so soon.
      return LongStream.of(board.columns)
          .parallel()
          .map(column ->
              count(
                  own ^ taken,
                  taken | (playable & column),
                  left - 1,
                  forkedPlies - 1,
                  tables.get()))
          .sum();
    }
    // Looking a short count up takes longer than making it.
    Long key = left > 3 ? (own + taken) * 0x9E3779B97F4A7C15L : null;
    Long known = key == null ? null : table.get(key);
    if (known != null) {
      return known;
    }
    long sum = 0;
    for (long cells = playable & ~board.threats(own, taken); cells != 0; cells &= cells - 1) {
      sum += count(own ^ taken, taken | Long.lowestOneBit(cells), left - 1, 0, table);
    }
    if (key != null) {
      table.put(key, sum);
    }
    return sum;
  }
}
