import java.util.*;
import quarry.api.*;

/** A random graph of shared tasks with cycles, whose edges pass through searches and checked tasks. */
public record Tolls(long seed, int size, boolean brute) implements Task<Long> {
  static final long ENDLESS = -1, FAILED = -2;

  /** The player who is to take the last of the stones wins, unless the search throws. */
  record Nim(int[] ballast, boolean broken) implements Minimax<Integer>, BranchAndBound<Integer> {
    public List<Integer> moves(Integer n) {
      if (broken) throw new IllegalStateException("a broken game");
      return n > 1 ? List.of(n - 1, n - 2) : n > 0 ? List.of(0) : List.of();
    }

    public int score(Integer n) { return -1; }
    public int atLeast(Integer n) { return -1; }
    public int atMost(Integer n) { return 1; }
    public double bound(Integer n) { return 0; }
    public boolean isSolution(Integer n) { return n == 3; }
    public List<Integer> branches(Integer n) { return moves(n); }
  }

  record Finds(int stones) implements Task<Optional<Solution<Integer>>> {
    public Step<Optional<Solution<Integer>>> run() {
      return Step.minimum(new Nim(new int[0], false), stones);
    }
  }

  /** Its check can vouch for nothing. */
  record IsEven(State state) implements CheckedTask<Boolean, Long> {
    public Step<Witnessed<Boolean, Long>> solve() {
      return Step.forward(state).then(value -> Step.done(new Witnessed<>(value % 2 == 0, value)));
    }

    public boolean check(Boolean value, Long witness) { return false; }
  }

  record Square(long n) implements CheckedTask<Long, Long> {
    public Step<Witnessed<Long, Long>> solve() { return Step.done(new Witnessed<>(n * n, 0L)); }
    public boolean check(Long value, Long witness) { return value == n * n; }
  }

  record State(long seed, int size, int at) implements SharedTask<Long> {
    int pick(int salt, int bound) {
      return new SplittableRandom((seed * 1_000_003 + at) * 31 + salt).nextInt(bound);
    }

    int kind() { return at == size - 1 ? 0 : pick(0, 3 * size) == 0 ? 1 : 2 + pick(1, 4); }

    State next(int edge) {
      boolean goesBack = pick(10 + edge, kind() == 2 ? 3 : 3 * size) == 0;
      return new State(seed, size, goesBack ? pick(20 + edge, at + 1) : Math.min(size - 1, at + 1 + pick(20 + edge, 3)));
    }

    Step<Long> sum(long own) {
      return Step.all(List.of(next(0), next(1))).then(two -> Step.done((own + two.get(0) + 3 * two.get(1)) % 1009));
    }

    public Step<Long> run() {
      Nim nim = new Nim(new int[2000 * pick(2, 2)], kind() == 1);
      return switch (kind()) {
        case 0 -> Step.forward(new Square(seed % 7));
        case 2 -> Step.any(List.of(new IsEven(next(0)), new IsEven(next(1)), new IsEven(next(2))))
            .then(even -> Step.done(at + (even ? 1L : 2L)));
        case 3 -> Step.first(List.of(new Finds(2), new Finds(pick(3, 6)))).then(found -> sum(found.isPresent() ? 1 : 0));
        case 4 -> Step.forward(new Square(at)).then(square -> sum(square));
        default -> Step.bestMove(nim, at % 9).then(best -> sum(best.score() + 1));
      };
    }

    long plain(long[] known) {
      if (kind() < 2) return kind() == 0 ? (seed % 7) * (seed % 7) : FAILED;
      long a = known[next(0).at], b = known[next(1).at], c = known[next(2).at];
      if (kind() == 2) {
        if (List.of(a, b, c).stream().anyMatch(it -> it >= 0 && it % 2 == 0)) return at + 1;
        return List.of(a, b, c).contains(ENDLESS) ? ENDLESS : List.of(a, b, c).contains(FAILED) ? FAILED : at + 2;
      }
      long own = kind() == 3 ? (pick(3, 6) >= 3 ? 1 : 0) : kind() == 4 ? (long) at * at : at % 3 == 0 ? 0 : 2;
      return a < 0 ? a : b < 0 ? b : (own + a + 3 * b) % 1009;
    }
  }

  public Step<Long> run() {
    if (!brute) return Step.forward(new State(seed, size, 0));
    long[] known = new long[size];
    Arrays.fill(known, ENDLESS);
    for (boolean changed = true; changed; ) {
      changed = false;
      for (int at = size - 1; at >= 0; at--) {
        if (known[at] == ENDLESS) changed |= (known[at] = new State(seed, size, at).plain(known)) != ENDLESS;
      }
    }
    return Step.done(known[0]);
  }
}
