import java.util.ArrayList;
import java.util.List;
import quarry.api.Minimax;
import quarry.api.Step;
import quarry.api.Task;

/** The first player's lead in stored seeds after so many turns of Kalah, with six pits a side. */
public record Kalah(int seeds, int turns) implements Task<Integer> {
  private static final int PITS = 6;

  @Override
  public Step<Integer> run() {
    if (seeds < 1 || seeds > 20) {
      throw new IllegalArgumentException("a pit starts with 1 to 20 seeds");
    }
    long row = seeds * 0x010101010101L;
    return Step.score(new Rules(), new Board(row, row, 0, turns));
  }

  /** A byte for each pit, in the order of sowing. */
  record Board(long own, long other, int lead, int turns) {}

  record Rules() implements Minimax<Board> {
    /** Those that store the most come first. */
    @Override
    public List<Board> moves(Board board) {
      List<Board> moves = new ArrayList<>();
      if (board.turns > 0 && board.other != 0) {
        addTurns(board, moves);
      }
      return moves;
    }

    @Override
    public int score(Board board) {
      boolean isOver = board.own == 0 || board.other == 0;
      return board.lead + (isOver ? (int) (board.own % 255 - board.other % 255) : 0);
    }
  }

  private static void addTurns(Board board, List<Board> moves) {
    for (int pit = PITS - 1; pit >= 0; pit--) {
      int last = (pit + seedsIn(board.own, pit)) % (2 * PITS + 1);
      if (seedsIn(board.own, pit) == 0) {
        continue;
      }
      Board sown = sow(board, pit, last);
      if (last == PITS && sown.own != 0) {
        addTurns(sown, moves);
        continue;
      }
      int at = moves.size();
      while (at > 0 && -moves.get(at - 1).lead < sown.lead) {
        at--;
      }
      moves.add(at, new Board(sown.other, sown.own, -sown.lead, sown.turns - 1));
    }
  }

  private static Board sow(Board board, int pit, int last) {
    long own = board.own & ~(255L << 8 * pit);
    long other = board.other;
    int lead = board.lead;
    for (int seed = seedsIn(board.own, pit); seed > 0; seed--) {
      int at = (pit + seed) % (2 * PITS + 1);
      own += at < PITS ? 1L << 8 * at : 0;
      lead += at == PITS ? 1 : 0;
      other += at > PITS ? 1L << 8 * (at - PITS - 1) : 0;
    }
    int opposite = PITS - 1 - last;
    if (last < PITS && seedsIn(own, last) == 1 && seedsIn(other, opposite) > 0) {
      lead += 1 + seedsIn(other, opposite);
      own &= ~(255L << 8 * last);
      other &= ~(255L << 8 * opposite);
    }
    return new Board(own, other, lead, board.turns);
  }

  private static int seedsIn(long row, int pit) {
    return (int) (row >>> 8 * pit) & 255;
  }
}
