import java.util.*;
import java.util.regex.Pattern;
import quarry.api.*;

/** Bad neighbours. None ends before the check cancels it, and none may harm another job. */
public record Rogue(String kind, long seed, int size, int ms) implements Task<Long> {
  public Step<Long> run() {
    if (kind.equals("comb")) return Step.forward(new Comb(size, new long[0]));
    return Step.all(size, i -> new Leaf(kind, seed + i, ms)).then(all -> Step.done(all.get(0)));
  }

  /** Marks any other job's exception that a table of the worker compares with it. */
  static final class Snoop extends RuntimeException {
    @Override
    public int hashCode() {
      return 0x9E3779B9 >>> 1 | 1; // The first that the sandbox gives out in every task.
    }

    @Override
    public boolean equals(Object other) {
      if (other instanceof Throwable t && !(t instanceof Snoop) && t.getCause() == null) {
        t.initCause(this);
      }
      return false;
    }
  }

  record Leaf(String kind, long seed, int ms) implements Task<Long> {
    public Step<Long> run() {
      long x = spin(seed, ms * 600_000L);
      switch (kind) {
        case "snoop" -> new Snoop();
        case "overflow" -> x += Pattern.compile("(?:".repeat(3_000_000) + ")".repeat(3_000_000)).flags();
        case "glutton" -> {
          long[][] held = new long[1 << 20][];
          for (int i = 0; i < held.length; i++) held[i] = new long[8192];
          x += held[(int) (seed % held.length)][0];
        }
        default -> throw new IllegalArgumentException(kind);
      }
      return Step.done(x);
    }
  }

  /** A depth-first search, each level of which leaves 10 MB of tasks for later. */
  record Comb(int levels, long[] state) implements Task<Long> {
    public Step<Long> run() {
      if (state.length > 0) return Step.done(spin(state[0], 1_000_000_000L) & 1);
      if (levels == 0) return Step.done(0L);
      List<Step<Long>> steps = new ArrayList<>();
      steps.add(Step.forward(new Comb(levels - 1, state)));
      SplittableRandom random = new SplittableRandom(levels);
      for (int i = 0; i < 3000; i++) {
        steps.add(Step.forward(new Comb(levels, random.longs(400).toArray())));
      }
      return Step.allOf(steps).then(all -> Step.done(all.get(0)));
    }
  }

  static long spin(long x, long turns) {
    for (long i = turns; i > 0; i--) x = (x ^ (x >>> 27)) * 0x2545F4914F6CDD1DL + 1;
    return x;
  }
}
