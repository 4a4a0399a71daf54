import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import quarry.api.Minimax;
import quarry.api.Step;
import quarry.api.Task;

/** One player lays dominoes upright, the other flat. It is 1 if the first wins, and else -1. */
public record Domineering(int width, int height) implements Task<Integer> {
  @Override
  public Step<Integer> run() {
    if (width < 1 || width > 7 || height < 1 || height > 8) {
      throw new IllegalArgumentException("a board has up to 7 columns and 8 rows");
    }
    long free = 0;
    for (int row = 0; row < height; row++) {
      free = free << 8 | (1L << width) - 1;
    }
    return Step.score(new Rules(), new Board(free, 8));
  }

  /** A domino of the player to move covers two cells that are {@code step} bits apart. */
  record Board(long free, int step) {}

  record Rules() implements Minimax<Board> {
    /** Those that leave the mover the most places, and the other the fewest, come first. */
    @Override
    public List<Board> moves(Board board) {
      long places = places(board.free, board.step);
      long domino = 1L | 1L << board.step;
      int other = 9 - board.step;
      int[] ranked = new int[Long.bitCount(places)];
      for (int i = 0; i < ranked.length; i++, places &= places - 1) {
        int cell = Long.numberOfTrailingZeros(places);
        long free = board.free ^ domino << cell;
        int lag = Long.bitCount(places(free, other)) - Long.bitCount(places(free, board.step));
        ranked[i] = 64 * lag + cell;
      }
      Arrays.sort(ranked);
      List<Board> moves = new ArrayList<>(ranked.length);
      for (int move : ranked) {
        moves.add(new Board(board.free ^ domino << (move & 63), other));
      }
      return moves;
    }

    @Override
    public int score(Board board) {
      return -1;
    }

    private static long places(long free, int step) {
      return free & free >>> step;
    }
  }
}
