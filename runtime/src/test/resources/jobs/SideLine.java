import java.util.List;
import quarry.api.*;

/**
 * The first player wins at once, or moves to 1. From there a side line begins, which throws or
 * never ends, and which matters only if the first player is the one who may choose it.
 */
public record SideLine(boolean throwsUp, boolean matters) implements Task<Integer> {
  static final int WON = -1, SIDE = 3;

  record Rules(boolean throwsUp, boolean matters) implements Minimax<Integer> {
    public List<Integer> moves(Integer at) {
      if (at == SIDE && throwsUp) throw new IllegalStateException("the side line");
      return switch (at) {
        case WON -> List.of();
        case 0 -> matters ? List.of(WON, 1, SIDE) : List.of(WON, 1);
        case 1 -> List.of(0, SIDE);
        default -> List.of(at + 1);
      };
    }

    public int score(Integer at) {
      return -1;
    }
  }

  public Step<Integer> run() {
    return Step.score(new Rules(throwsUp, matters), 0);
  }
}
