import quarry.api.*;

/** A bad neighbour whose tasks need a static initialiser that runs for minutes. */
public record Stuck(String kind, long seed, int size, int ms) implements Task<Long> {
  public Step<Long> run() {
    return Step.all(size, Leaf::new).then(all -> Step.done(all.get(0)));
  }

  static final class Slow {
    static final long VALUE;

    static {
      long x = 1;
      for (long i = 0; i < 200_000_000_000L; i++) x = (x ^ (x >>> 27)) * 0x2545F4914F6CDD1DL;
      VALUE = x;
    }
  }

  record Leaf(int index) implements Task<Long> {
    public Step<Long> run() {
      return Step.done(Slow.VALUE + index);
    }
  }
}
