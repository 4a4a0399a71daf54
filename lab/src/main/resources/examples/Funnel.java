import java.util.List;
import quarry.api.Step;
import quarry.api.Task;

/**
 * A mesh that is refined towards one feature. For {@code levels} levels, nearly all the cells lie
 * in the half that holds the feature, and below that they spread evenly. Every cell, inner ones
 * too, first sums {@code samples} terms of a wave, so the work is found only step by step.
 */
public record Funnel(int levels, int cells, int samples, long seed) implements Task<Double> {
  @Override
  public Step<Double> run() {
    double own = wave();
    if (cells == 1) {
      return Step.done(own);
    }
    return Step.all(halves()).then(two -> Step.done(own + two.get(0) + two.get(1)));
  }

  /** The sequential program. */
  public Double plain() {
    double own = wave();
    if (cells == 1) {
      return own;
    }
    List<Funnel> two = halves();
    return own + two.get(0).plain() + two.get(1).plain();
  }

  private List<Funnel> halves() {
    int few = levels > 0 ? Math.max(1, cells / 128) : cells / 2;
    long next = seed * 6364136223846793005L + 1442695040888963407L;
    Funnel calm = new Funnel(0, few, samples, ~next);
    Funnel steep = new Funnel(Math.max(0, levels - 1), cells - few, samples, next);
    return next < 0 ? List.of(calm, steep) : List.of(steep, calm);
  }

  private double wave() {
    double start = 1 + (seed >>> 54);
    double sum = 0;
    for (int i = 1; i <= samples; i++) {
      double x = start + (double) i / samples;
      double height = Math.sin(40 * x) * Math.exp(-x / 1000);
      sum += height * height / Math.sqrt(x);
    }
    return sum / samples;
  }
}
