import java.util.SplittableRandom;
import quarry.api.Step;
import quarry.api.Task;

/**
 * One wide join of {@code count} simulated outbreaks, whose lengths have a heavy tail: from {@code
 * leastEvents} events, with a Pareto exponent of 1.2, up to {@code mostEvents}.
 */
public record Outbreaks(int count, long leastEvents, long mostEvents, long seed)
    implements Task<Long> {
  private static final int TOWNS = 1024;

  @Override
  public Step<Long> run() {
    return Step.all(count, this::outbreak)
        .then(cases -> Step.done(cases.stream().mapToLong(Long::longValue).sum()));
  }

  /** The sequential program. */
  public Long plain() {
    long cases = 0;
    for (int i = 0; i < count; i++) {
      cases += outbreak(i).cases();
    }
    return cases;
  }

  private Outbreak outbreak(int index) {
    SplittableRandom random = new SplittableRandom(seed + index);
    double events = leastEvents * StrictMath.pow(1 - random.nextDouble(), -1 / 1.2);
    return new Outbreak((long) Math.min(events, mostEvents), random.nextLong());
  }

  record Outbreak(long events, long seed) implements Task<Long> {
    @Override
    public Step<Long> run() {
      return Step.done(cases());
    }

    long cases() {
      SplittableRandom random = new SplittableRandom(seed);
      int[] ill = new int[TOWNS];
      long cases = 0;
      for (long event = 0; event < events; event++) {
        int town = random.nextInt(TOWNS);
        if (random.nextInt(64) <= ill[(town + 1) % TOWNS] + 8 && ill[town] < 32) {
          ill[town]++;
          cases++;
        } else if (ill[town] > 0) {
          ill[town]--;
        }
      }
      return cases;
    }
  }
}
