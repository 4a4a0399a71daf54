package quarry.lab.solvers;

import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Connect Four by null windows and a table. Near the top, younger moves fork after the eldest. */
final class Scores implements Solver {
  private static final int TABLE_BITS = 24;
  private static final int FORKED_PLIES = 12;
  private static final int ABANDONED = Integer.MIN_VALUE;

  /** A position whose moves have forked. */
  private static final class Fork {
    final @Nullable Fork above;
    volatile boolean isRefuted;

    Fork(@Nullable Fork above) {
      this.above = above;
    }

    boolean isNeedless() {
      return isRefuted || (above != null && above.isNeedless());
    }
  }

  private final Board board;
  private final String played;

  @SuppressWarnings("ThreadLocalUsage") // Each search has tables of its own.
  private final ThreadLocal<Worker> workers = ThreadLocal.withInitial(Worker::new);

  Scores(Board board, String played) {
    this.board = board;
    this.played = played.replace("-", "");
  }

  @Override
  public long solve(boolean forks) {
    long own = 0;
    long taken = 0;
    for (int i = 0; i < played.length(); i++) {
      own ^= taken;
      taken |= board.playable(taken) & board.column(played.charAt(i) - '1');
    }
    int empty = board.cells - played.length();
    int most = (empty + 1) / 2;
    int least = (board.threats(own, taken) & board.playable(taken)) == 0 ? -empty / 2 : most;
    while (least < most) {
      int middle = least + (most - least) / 2;
      int above = middle <= 0 ? Math.min(middle, least / 2) : Math.max(middle, most / 2);
      int bound = workers.get().search(own, taken, above, forks ? FORKED_PLIES : 0, new Fork(null));
      least = bound > above ? bound : least;
      most = bound > above ? most : bound;
    }
    workers.remove();
    return least;
  }

  private final class Worker {
    /** A position's key, whether its bound is a lower one, and seven bits for that. */
    final long[] table = new long[1 << TABLE_BITS];

    final long[][] moves = new long[board.cells + 1][board.columns.length];
    final int[] threats = new int[board.columns.length];

    int search(long own, long taken, int above, int forkedPlies, Fork fork) {
      int empty = board.cells - Long.bitCount(taken);
      long danger = board.threats(own ^ taken, taken);
      long forced = board.playable(taken) & danger;
      long safe = (forced == 0 ? board.playable(taken) : forced) & ~(danger >>> 1);
      if (safe == 0 || Long.bitCount(forced) > 1) {
        return -empty / 2;
      }
      long key = own + taken;
      int at = (int) ((key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - TABLE_BITS));
      int least = -Math.max(0, empty - 2) / 2;
      int most = (empty - 1) / 2;
      if (least <= above && most > above && table[at] >>> 8 == key && table[at] != 0) {
        int known = (int) (table[at] & 127) - 64;
        least = (table[at] & 128) == 0 ? least : known;
        most = (table[at] & 128) == 0 ? known : most;
      }
      if (least > above || most <= above) {
        return least > above ? least : most;
      } else if (empty > board.cells / 2 && fork.isNeedless()) {
        return ABANDONED;
      }
      // While it waits for a fork, a thread runs other tasks.
      long[] sorted = forkedPlies > 0 ? new long[threats.length] : moves[empty];
      int count = sort(own, taken, safe, sorted);
      int best = least;
      for (int i = 0; i < count && best <= above && best != ABANDONED; i++) {
        if (i > 0 && forkedPlies > 0) {
          best = better(best, younger(own, taken, above, forkedPlies, fork, sorted, count));
          break;
        }
        best =
            better(
                best, -search(own ^ taken, taken | sorted[i], -above - 1, forkedPlies - 1, fork));
      }
      if (best != ABANDONED) {
        table[at] = (key << 8) | (best > above ? 128 : 0) | (best + 64);
      }
      return best;
    }

    private int sort(long own, long taken, long safe, long[] sorted) {
      int count = 0;
      for (long column : board.columns) {
        if ((safe & column) != 0) {
          int made = Long.bitCount(board.threats(own | (safe & column), taken));
          int at = count++;
          for (; at > 0 && threats[at - 1] < made; at--) {
            threats[at] = threats[at - 1];
            sorted[at] = sorted[at - 1];
          }
          threats[at] = made;
          sorted[at] = safe & column;
        }
      }
      return count;
    }
  }

  private int younger(
      long own, long taken, int above, int forkedPlies, Fork outer, long[] sorted, int count) {
    Fork fork = new Fork(outer);
    List<ForkJoinTask<Integer>> tasks =
        IntStream.range(1, count)
            .mapToObj(i ->
                ForkJoinTask.adapt(() -> {
                  int score =
                      -workers
                          .get()
                          .search(
                              own ^ taken, taken | sorted[i], -above - 1, forkedPlies - 1, fork);
                  if (score > above) {
                    fork.isRefuted = true;
                  }
                  return score;
                }))
            .toList();
    IntStream scores = ForkJoinTask.invokeAll(tasks).stream().mapToInt(ForkJoinTask::join);
    return scores.reduce(fork.isRefuted ? Math::max : Scores::better).orElseThrow();
  }

  private static int better(int a, int b) {
    return a == ABANDONED || b == ABANDONED ? ABANDONED : Math.max(a, b);
  }
}
