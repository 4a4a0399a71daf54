import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import quarry.api.Minimax;
import quarry.api.Step;
import quarry.api.Task;

/** By how many discs the player to move wins, once random moves have left so many squares empty. */
public record Reversi(int empty, long seed) implements Task<Integer> {
  private static final long INNER_COLUMNS = 0x7E7E7E7E7E7E7E7EL;
  private static final long CORNERS = 0x8100000000000081L;

  /** With fewer empty squares, ordering the moves costs more than it saves. */
  private static final int ORDERED_FROM = 6;

  private static final int TABLE_BITS = 22;

  @Override
  public Step<Integer> run() {
    return Step.score(new Rules(), start());
  }

  /** The sequential program: null windows that close in on the score, with a table. */
  public int plain() {
    Solver solver = new Solver();
    Board board = start();
    int least = -Long.SIZE;
    int most = Long.SIZE;
    for (int guess = 0; least < most; ) {
      int above = Math.clamp(guess, least, most - 1);
      int bound = solver.search(board.own, board.other, above, 0);
      least = bound > above ? bound : least;
      most = bound > above ? most : bound;
      guess = bound;
    }
    return least;
  }

  private Board start() {
    Random random = new Random(seed);
    Board board = new Board(0x0000000810000000L, 0x0000001008000000L);
    List<Board> moves = new Rules().moves(board);
    while (!moves.isEmpty() && Long.bitCount(~(board.own | board.other)) > empty) {
      board = moves.get(random.nextInt(Math.min(3, moves.size())));
      moves = new Rules().moves(board);
    }
    return board;
  }

  record Board(long own, long other) {}

  record Rules() implements Minimax<Board> {
    @Override
    public List<Board> moves(Board board) {
      long open = open(board.own, board.other);
      if (open == 0) {
        return open(board.other, board.own) == 0
            ? List.of()
            : List.of(new Board(board.other, board.own));
      }
      long[] next = new long[3 * Long.bitCount(open)];
      play(board.own, board.other, open, next);
      List<Board> moves = new ArrayList<>(next.length / 3);
      for (int i = 0; i < next.length; i += 3) {
        moves.add(new Board(next[i], next[i + 1]));
      }
      return moves;
    }

    @Override
    public int score(Board board) {
      return Long.bitCount(board.own) - Long.bitCount(board.other);
    }
  }

  private static final class Solver {
    /** Both players' discs, and the bounds on the score. */
    final long[] table = new long[3 << TABLE_BITS];

    final long[][] next = new long[2 * Long.SIZE][3 * Long.SIZE];

    int search(long own, long other, int above, int ply) {
      long open = open(own, other);
      if (open == 0) {
        return open(other, own) == 0
            ? Long.bitCount(own) - Long.bitCount(other)
            : -search(other, own, -above - 1, ply + 1);
      }
      boolean isKept = Long.bitCount(~(own | other)) > ORDERED_FROM;
      long hash = (own * 0x9E3779B97F4A7C15L ^ other >>> 7) * 0xD6E8FEB86659FD93L + other * 31;
      int at = 3 * (int) (hash >>> -TABLE_BITS);
      boolean isKnown = isKept && table[at] == own && table[at + 1] == other;
      int least = isKnown ? (int) (table[at + 2] >> Integer.SIZE) : -Long.SIZE;
      int most = isKnown ? (int) table[at + 2] : Long.SIZE;
      if (least > above || most <= above) {
        return least > above ? least : most;
      }
      long[] moves = next[ply];
      play(own, other, open, moves);
      int best = -Long.SIZE;
      for (int i = 0; i < 3 * Long.bitCount(open) && best <= above; i += 3) {
        best = Math.max(best, -search(moves[i], moves[i + 1], -above - 1, ply + 1));
      }
      if (isKept) {
        table[at] = own;
        table[at + 1] = other;
        table[at + 2] =
            (long) (best > above ? best : least) << Integer.SIZE
                | Integer.toUnsignedLong(best > above ? most : best);
      }
      return best;
    }
  }

  /** Three numbers for each move: the board after it, and its replies. The fewest come first. */
  private static void play(long own, long other, long open, long[] next) {
    boolean orders = Long.bitCount(~(own | other)) >= ORDERED_FROM;
    for (int count = 0; open != 0; open &= open - 1, count += 3) {
      long square = Long.lowestOneBit(open);
      long inner = other & INNER_COLUMNS;
      long flips =
          flips(square, own, inner, 1)
              | flips(square, own, inner, 7)
              | flips(square, own, other, 8)
              | flips(square, own, inner, 9);
      long replies = orders ? open(other ^ flips, own | flips | square) : 0;
      int rank = Long.bitCount(replies) + Long.bitCount(replies & CORNERS);
      int at = count;
      for (; at > 0 && next[at - 1] > rank; at -= 3) {
        next[at] = next[at - 3];
        next[at + 1] = next[at - 2];
        next[at + 2] = next[at - 1];
      }
      next[at] = other ^ flips;
      next[at + 1] = own | flips | square;
      next[at + 2] = rank;
    }
  }

  private static long open(long own, long other) {
    long inner = other & INNER_COLUMNS;
    return ~(own | other)
        & (ends(own, inner, 1) | ends(own, inner, 7) | ends(own, other, 8) | ends(own, inner, 9));
  }

  private static long ends(long own, long other, int step) {
    return up(own, other, step) << step | down(own, other, step) >>> step;
  }

  private static long flips(long square, long own, long other, int step) {
    long up = up(square, other, step);
    long down = down(square, other, step);
    return ((up << step & own) == 0 ? 0 : up) | ((down >>> step & own) == 0 ? 0 : down);
  }

  /** The unbroken rows of the other's discs that begin beside these squares. */
  private static long up(long from, long other, int step) {
    long row = other & from << step;
    long pairs = other & other << step;
    row |= other & row << step;
    row |= pairs & row << 2 * step;
    return row | pairs & row << 2 * step;
  }

  private static long down(long from, long other, int step) {
    long row = other & from >>> step;
    long pairs = other & other >>> step;
    row |= other & row >>> step;
    row |= pairs & row >>> 2 * step;
    return row | pairs & row >>> 2 * step;
  }
}
