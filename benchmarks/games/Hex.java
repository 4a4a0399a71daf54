import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import quarry.api.Minimax;
import quarry.api.Step;
import quarry.api.Task;

/**
 * Hex on a square board, after some opening cells, which are numbered row by row. The first player
 * joins top and bottom. It is 1 if the player to move wins, and else -1.
 */
public record Hex(int size, int[] opening) implements Task<Integer> {
  private static final int[][] NEIGHBOURS = {{0, 1}, {0, -1}, {1, 0}, {-1, 0}, {1, -1}, {-1, 1}};

  @Override
  public Step<Integer> run() {
    Board board = new Board(new byte[size * size], (byte) 1);
    for (int cell : opening) {
      board = board.after(cell);
    }
    Comparator<Integer> fromCentre =
        Comparator.comparingInt(cell -> {
          int row = 2 * (cell / size) - size + 1;
          int column = 2 * (cell % size) - size + 1;
          return Math.abs(row) + Math.abs(column) + Math.abs(row + column);
        });
    int[] order =
        IntStream.range(0, size * size).boxed().sorted(fromCentre).mapToInt(c -> c).toArray();
    return Step.score(new Rules(size, order), board);
  }

  /** The players are 1 and 2, and an empty cell is 0. */
  record Board(byte[] cells, byte mover) {
    Board after(int cell) {
      byte[] next = cells.clone();
      next[cell] = mover;
      return new Board(next, (byte) (3 - mover));
    }
  }

  record Rules(int size, int[] order) implements Minimax<Board> {
    @Override
    public List<Board> moves(Board board) {
      List<Board> moves = new ArrayList<>();
      if (!joins(board.cells, 3 - board.mover)) {
        for (int cell : order) {
          if (board.cells[cell] == 0) {
            moves.add(board.after(cell));
          }
        }
      }
      return moves;
    }

    @Override
    public int score(Board board) {
      return -1;
    }

    private boolean joins(byte[] cells, int player) {
      boolean[] seen = new boolean[cells.length];
      for (int i = 0; i < size; i++) {
        if (reaches(cells, seen, player, player == 1 ? 0 : i, player == 1 ? i : 0)) {
          return true;
        }
      }
      return false;
    }

    private boolean reaches(byte[] cells, boolean[] seen, int player, int row, int column) {
      int cell = row * size + column;
      if (row < 0
          || column < 0
          || row >= size
          || column >= size
          || seen[cell]
          || cells[cell] != player) {
        return false;
      }
      seen[cell] = true;
      boolean isAcross = (player == 1 ? row : column) == size - 1;
      for (int i = 0; i < NEIGHBOURS.length && !isAcross; i++) {
        isAcross = reaches(cells, seen, player, row + NEIGHBOURS[i][0], column + NEIGHBOURS[i][1]);
      }
      return isAcross;
    }
  }
}
