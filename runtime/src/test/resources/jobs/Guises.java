import java.util.*;
import quarry.api.*;

/**
 * A random search or recursion over numbered states. With {@code disguised}, each state takes one
 * of many forms, some with the same fields in neighbouring classes, and some with any kind of NaN.
 * That must not change the value.
 */
public record Guises(int seed, boolean disguised) implements Task<String> {
  enum Digit { ZERO, ONE, TWO }
  record A(int n) {}
  record B(int n) {}
  record C(int n) {}
  record Dosed(int n, double dose, float rate) {}
  record Marked(int n, Digit digit) {}
  record Board(int[] cells, double dose) {}
  record Nested(Object inner, String rest) {}

  static long draw(int seed, int state, int salt) {
    return new SplittableRandom(seed * 1_000_003L + state * 131L + salt).nextLong() >>> 1;
  }

  /** The processor makes one kind, and Java's constant is another. A sum is either. */
  static double nan(long choice) {
    double zero = choice >> 62 >> 2;
    double made = zero / zero;
    return choice % 3 == 0 ? made : choice % 3 == 1 ? Double.NaN : made + (zero + Double.NaN);
  }

  /** {@code from} tells how the state was reached, which must not show. */
  Object form(int state, long from) {
    int n = state / 3;
    int digit = state % 3;
    return switch (disguised ? seed / 4 % 6 : -1) {
      case 0, 1 -> digit == 0 ? new A(n) : digit == 1 ? new B(n) : new C(n);
      case 2 -> new Dosed(state, nan(from), (float) nan(from + 1));
      case 3 -> new Marked(n, Digit.values()[digit]);
      case 4 -> new Board(new int[] {n, digit}, nan(from));
      case 5 -> new Nested(digit == 0 ? (Object) n : digit == 1 ? (Object) (long) n : new A(n), "");
      default -> state;
    };
  }

  static int stateOf(Object form) {
    return switch (form) {
      case A it -> 3 * it.n;
      case B it -> 3 * it.n + 1;
      case C it -> 3 * it.n + 2;
      case Dosed it -> it.n;
      case Marked it -> 3 * it.n + it.digit.ordinal();
      case Board it -> 3 * it.cells[0] + it.cells[1];
      case Nested(Integer n, _) -> 3 * n;
      case Nested(Long n, _) -> 3 * n.intValue() + 1;
      case Nested(A a, _) -> 3 * a.n + 2;
      default -> (Integer) form;
    };
  }

  /** With cycles, and positions that throw. */
  record Game(Guises job) implements Minimax<Object> {
    public List<Object> moves(Object position) {
      int state = stateOf(position);
      if (state > 0 && draw(job.seed, state, 0) % 9 == 0) throw new IllegalStateException();
      List<Object> moves = new ArrayList<>();
      for (long i = state == 0 ? 3 : draw(job.seed, state, 1) % 4; i > 0; i--) {
        moves.add(job.form((int) (draw(job.seed, state, 2 + (int) i) % 9), state + i));
      }
      return moves;
    }

    public int score(Object position) {
      return (int) (draw(job.seed, stateOf(position), 9) % 5) - 2;
    }
  }

  record Tree(Guises job) implements BranchAndBound<Object> {
    public double bound(Object node) {
      int state = stateOf(node);
      return state < 1093 ? 0 : draw(job.seed, state, 0) % 500;
    }

    public boolean isSolution(Object node) {
      return stateOf(node) >= 1093;
    }

    public List<Object> branches(Object node) {
      int first = 3 * stateOf(node) + 1;
      return List.of(job.form(first, 0), job.form(first + 1, 1), job.form(first + 2, 2));
    }
  }

  /** The orders in which 7 of 16 things can be picked. It is wide enough to be merged. */
  record Pick(int seed, int taken, boolean disguised, double dose) implements SharedTask<Long> {
    public Step<Long> run() {
      if (Integer.bitCount(taken) == 7) return Step.done(draw(seed, taken, 0));
      // No level lies below an any.
      if (taken == 31) return Step.any(List.<Task<Boolean>>of(() -> Step.done(false))).then(no -> Step.done(3L));
      List<Pick> next = new ArrayList<>();
      for (int i = 0; i < 16; i++) {
        double more = disguised ? dose + nan(draw(seed, taken, i)) : 0;
        if ((taken >> i & 1) == 0) next.add(new Pick(seed, taken | 1 << i, disguised, more));
      }
      return Step.all(next).then(all -> Step.done(all.stream().reduce(0L, (a, b) -> 31 * a + b)));
    }
  }

  public Step<String> run() {
    if (seed < 0) {
      return Step.forward(new Pick(seed, 0, disguised, 0)).then(sum -> Step.done("" + sum));
    } else if (seed % 4 == 0) {
      return Step.minimum(new Tree(this), form(0, 0))
          .then(best -> Step.done(best.get().cost() + " at " + stateOf(best.get().node())));
    }
    Task<String> solve =
        () ->
            Step.bestMove(new Game(this), form(0, 0))
                .then(best -> Step.done(best.score() + " by " + stateOf(best.move().get())));
    return Step.attempt(solve).then(it -> Step.done(it.failed() ? "failed" : it.value()));
  }
}
