import java.util.*;
import quarry.api.*;

/** Each page is another shared task that scores the same position: take one or two stones from one of three heaps. */
public record Book(int page) implements SharedTask<Integer> {
  record Heaps(int x, int y, int z) {}

  record Game() implements Minimax<Heaps> {
    public List<Heaps> moves(Heaps at) {
      List<Heaps> moves = new ArrayList<>();
      for (int take = 1; take <= 2 && at.x > 0 && at.y > 0 && at.z > 0; take++) {
        moves.add(new Heaps(at.x - take, at.y, at.z));
        moves.add(new Heaps(at.x, at.y - take, at.z));
        moves.add(new Heaps(at.x, at.y, at.z - take));
      }
      return moves;
    }

    public int score(Heaps at) {
      return Math.floorMod((at.x * 73856093 ^ at.y * 19349663 ^ at.z * 83492791) >> 7, 3) - 1;
    }
  }

  public Step<Integer> run() {
    return Step.score(new Game(), new Heaps(12, 12, 12));
  }
}
