import java.util.*;
import quarry.api.*;

/** Counts the paths through a lattice. Its corner gets its 1 from a search or a checked task. */
public record Lattice(int row, int column, boolean searches) implements SharedTask<Long> {
  record One() implements CheckedTask<Long, Long> {
    public Step<Witnessed<Long, Long>> solve() {
      return Step.done(new Witnessed<>(1L, 1L));
    }

    public boolean check(Long value, Long witness) {
      return value == 1;
    }
  }

  record Over() implements Minimax<Integer> {
    public List<Integer> moves(Integer at) {
      return List.of();
    }

    public int score(Integer at) {
      return 1;
    }
  }

  public Step<Long> run() {
    if (row < 0 || column < 0) return Step.done(0L);
    if (row > 0 || column > 0) {
      return Step.all(List.of(new Lattice(row - 1, column, searches), new Lattice(row, column - 1, searches)))
          .then(paths -> Step.done(paths.get(0) + paths.get(1)));
    }
    return searches ? Step.score(new Over(), 0).then(score -> Step.done((long) score)) : Step.forward(new One());
  }
}
