import java.util.ArrayList;
import java.util.List;
import quarry.api.*;

/**
 * Clobber on a chequered board of stones. A stone takes an enemy stone beside it, and who cannot
 * move has lost. It gives the first best move: {@code quarry run Clobber.java 4 6}.
 */
public record Clobber(int rows, int columns) implements Task<String> {
  record Position(long own, long other) {}

  record Rules(int rows, int columns) implements Minimax<Position> {
    public List<Position> moves(Position p) {
      List<Position> next = new ArrayList<>();
      for (long left = p.own; left != 0; left &= left - 1) {
        int from = Long.numberOfTrailingZeros(left);
        int column = from % columns;
        int[] targets = {
          from - columns,
          column > 0 ? from - 1 : -1,
          column < columns - 1 ? from + 1 : -1,
          from + columns
        };
        for (int to : targets) {
          if (to >= 0 && to < rows * columns && (p.other >>> to & 1) == 1) {
            next.add(new Position(p.other ^ 1L << to, p.own ^ 1L << from | 1L << to));
          }
        }
      }
      return next;
    }

    public int score(Position p) {
      return -1;
    }

    public int atLeast(Position p) {
      return -1;
    }

    public int atMost(Position p) {
      return 1;
    }
  }

  Position start() {
    long own = 0;
    for (int cell = 0; cell < rows * columns; cell++) {
      own |= (cell / columns + cell % columns) % 2 == 0 ? 1L << cell : 0;
    }
    return new Position(own, ~own & (1L << rows * columns) - 1);
  }

  public Step<String> run() {
    return Step.bestMove(new Rules(rows, columns), start())
        .then(best -> Step.done(best.score() + " by " + best.move().get()));
  }
}
