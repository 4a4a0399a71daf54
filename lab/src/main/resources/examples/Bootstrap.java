import java.util.SplittableRandom;
import quarry.api.Step;
import quarry.api.Task;

/**
 * Resamples {@code count} measurements many times, and adds up how far the totals stray. The wide
 * join's function captures all the measurements, and each of its tasks carries them.
 */
public record Bootstrap(int count, int batches, int resamples, long seed) implements Task<Long> {
  @Override
  public Step<Long> run() {
    int[] data = measurements();
    return Step.all(batches, batch -> new Batch(data, resamples, seed + batch))
        .then(strays -> Step.done(strays.stream().mapToLong(Long::longValue).sum()));
  }

  /** The sequential program. */
  public Long plain() {
    int[] data = measurements();
    long stray = 0;
    for (int batch = 0; batch < batches; batch++) {
      stray += new Batch(data, resamples, seed + batch).stray();
    }
    return stray;
  }

  private int[] measurements() {
    return new SplittableRandom(~seed).ints(count).toArray();
  }

  record Batch(int[] data, int resamples, long seed) implements Task<Long> {
    @Override
    public Step<Long> run() {
      return Step.done(stray());
    }

    long stray() {
      SplittableRandom random = new SplittableRandom(seed);
      long stray = 0;
      for (int resample = 0; resample < resamples; resample++) {
        long total = 0;
        for (int i = 0; i < data.length; i++) {
          total += data[random.nextInt(data.length)] - (long) data[i];
        }
        stray += Math.abs(total);
      }
      return stray;
    }
  }
}
