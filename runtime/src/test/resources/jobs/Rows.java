import java.util.List;
import quarry.api.*;

/** Its static fields hold only arrays, so the sandbox guards few of its writes. */
public record Rows(int piece) implements Task<String> {
  static final int[][] WEIGHTS = {{1, 2}, {3, 4}};
  static final String[] LABELS = {"weighted", "sum"};

  public Step<String> run() {
    return Step.all(List.of(new Move(piece, LABELS, null), new Move(piece, null, new int[2][2])))
        .then(sums -> Step.done(String.join(" ", LABELS) + sums));
  }

  record Move(int piece, String[] labels, int[][] board) implements Task<Integer> {
    public Step<Integer> run() {
      if (board != null) board[1][1] = piece;
      return Step.done(WEIGHTS[1][1]);
    }
  }
}
