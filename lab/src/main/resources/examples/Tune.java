import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import quarry.api.Step;
import quarry.api.Task;

/**
 * Fits an oscillator's damping by rounds of wide joins. Each round simulates {@code width}
 * candidates for {@code steps} steps, and the next looks more closely round the best of them.
 */
public record Tune(int rounds, int width, int steps, long seed) implements Task<String> {
  private static final double FIRST_GUESS = 2;

  @Override
  public Step<String> run() {
    return from(0, FIRST_GUESS);
  }

  /** The sequential program. */
  public String plain() {
    double guess = FIRST_GUESS;
    for (int round = 0; round < rounds; round++) {
      List<Double> misses = new ArrayList<>();
      for (int i = 0; i < width; i++) {
        misses.add(candidate(round, guess, i).miss());
      }
      guess = best(round, guess, misses);
    }
    return Double.toString(guess);
  }

  private Step<String> from(int round, double guess) {
    if (round == rounds) {
      return Step.done(Double.toString(guess));
    }
    return Step.all(width, i -> candidate(round, guess, i))
        .then(misses -> from(round + 1, best(round, guess, misses)));
  }

  private Candidate candidate(int round, double guess, int index) {
    double offset = new SplittableRandom(seed + (long) round * width + index).nextDouble(-1, 1);
    return new Candidate(guess + offset / (1 << round), steps);
  }

  /** The mean miss is mixed in far below the tolerance, so that any wrong value shows. */
  private double best(int round, double guess, List<Double> misses) {
    double total = 0;
    for (double miss : misses) {
      total += miss;
    }
    int index = misses.indexOf(Collections.min(misses));
    return candidate(round, guess, index).damping() + 1e-6 * total / width;
  }

  record Candidate(double damping, int steps) implements Task<Double> {
    @Override
    public Step<Double> run() {
      return Step.done(miss());
    }

    double miss() {
      double position = 1;
      double speed = 0;
      double energy = 0;
      for (int step = 0; step < steps; step++) {
        speed += 1e-3 * (damping * (1 - position * position) * speed - position);
        position += 1e-3 * speed;
        energy += position * position;
      }
      return Math.abs(energy / steps - 2.2);
    }
  }
}
