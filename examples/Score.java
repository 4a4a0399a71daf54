import java.util.Arrays;
import java.util.List;
import quarry.api.Minimax;
import quarry.api.Step;
import quarry.api.Task;

/**
 * The score of a Connect Four position for the player to move: 0 for a draw, and for a win 1 more
 * than the stones that the winner has left. The moves so far are columns from 1, or "-" for none.
 */
public record Score(int width, int height, String moves) implements Task<Integer> {
  @Override
  public Step<Integer> run() {
    if (width < 1 || width > 9 || height < 1 || height > 18 || width * (height + 1) > Long.SIZE) {
      throw new IllegalArgumentException("the board is too large, or empty");
    }
    Rules rules = Rules.of(width, height);
    Position now = new Position(0, 0);
    for (char column : moves.replace("-", "").toCharArray()) {
      long cell =
          column < '1' || column > '0' + width ? 0 : rules.open(now) & rules.column(column - '1');
      if (cell == 0 || (cell & rules.winning(now.own, now.taken)) != 0) {
        throw new IllegalArgumentException("column " + column + " is not open, or ends the game");
      }
      now = now.after(cell);
    }
    boolean winsNow = (rules.open(now) & rules.winning(now.own, now.taken)) != 0;
    return winsNow ? Step.done((rules.empty(now) + 1) / 2) : Step.score(rules, now);
  }

  /** One bit for each cell, column by column, with a spare bit above each column. */
  record Position(long own, long taken) {
    Position after(long cell) {
      return new Position(own ^ taken, taken | cell);
    }
  }

  /** No move allows a win at once, so the player to move never has one. */
  record Rules(int width, int height, long bottom, long board) implements Minimax<Position> {
    static Rules of(int width, int height) {
      long bottom = 0;
      for (int x = 0; x < width; x++) {
        bottom |= 1L << x * (height + 1);
      }
      return new Rules(width, height, bottom, bottom * ((1L << height) - 1));
    }

    /** Those that make the most threats come first, and among those the central ones. */
    @Override
    public List<Position> moves(Position now) {
      long safe = safe(now);
      Position[] moves = new Position[Long.bitCount(safe)];
      long threats = 0;
      for (int i = 0, count = 0; count < moves.length; i++) {
        long cell = safe & column(width / 2 + (i % 2 == 0 ? i / 2 : -(i + 1) / 2));
        if (cell != 0) {
          // Seven bits for each move so far, in their order.
          long made = moves.length == 1 ? 0 : Long.bitCount(winning(now.own | cell, now.taken));
          int at = count++;
          for (; at > 0 && (threats >>> 7 * (at - 1) & 127) < made; at--) {
            moves[at] = moves[at - 1];
          }
          long before = (1L << 7 * at) - 1;
          threats = threats & before | made << 7 * at | (threats & ~before) << 7;
          moves[at] = now.after(cell);
        }
      }
      return Arrays.asList(moves);
    }

    /** With no safe move, the other player wins next. */
    @Override
    public int score(Position now) {
      return -empty(now) / 2;
    }

    @Override
    public int atLeast(Position now) {
      return safe(now) == 0 ? score(now) : -Math.max(0, empty(now) - 2) / 2;
    }

    @Override
    public int atMost(Position now) {
      return (empty(now) - 1) / 2;
    }

    int empty(Position now) {
      return width * height - Long.bitCount(now.taken);
    }

    long column(int x) {
      return (1L << height) - 1 << x * (height + 1);
    }

    long open(Position now) {
      return now.taken + bottom & board;
    }

    /** The open cells that leave the other player no win at once. */
    long safe(Position now) {
      long threats = winning(now.own ^ now.taken, now.taken);
      long forced = open(now) & threats;
      long cells = forced == 0 ? open(now) : Long.bitCount(forced) == 1 ? forced : 0;
      return cells & ~(threats >>> 1);
    }

    /** The empty cells that would make four in a row with these stones. */
    long winning(long stones, long taken) {
      long cells = stones << 1 & stones << 2 & stones << 3;
      cells |= fourth(stones, height) | fourth(stones, height + 1) | fourth(stones, height + 2);
      return cells & (board ^ taken);
    }

    private static long fourth(long stones, int step) {
      long twoBefore = stones << step & stones << 2 * step;
      long twoAfter = stones >>> step & stones >>> 2 * step;
      return twoBefore & (stones << 3 * step | stones >>> step)
          | twoAfter & (stones >>> 3 * step | stones << step);
    }
  }
}
