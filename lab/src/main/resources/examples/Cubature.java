import java.util.List;
import java.util.SplittableRandom;
import quarry.api.Step;
import quarry.api.Task;

/**
 * Adaptive cubature of a peaked wave over the unit cube in four dimensions. A box is halved until
 * two Gauss rules agree on it. Boxes are tasks down to {@code taskDepth}, and recursion below.
 */
public record Cubature(double tolerance, int taskDepth, long seed) implements Task<Double> {
  private static final int DIMENSIONS = 4;
  private static final double[] FINE_NODES = {
    -0.8611363115940526, -0.3399810435848563, 0.3399810435848563, 0.8611363115940526
  };
  private static final double[] FINE_WEIGHTS = {
    0.3478548451374538, 0.6521451548625461, 0.6521451548625461, 0.3478548451374538
  };
  private static final double[] COARSE_NODES = {-0.5773502691896257, 0.5773502691896257};
  private static final double[] COARSE_WEIGHTS = {1, 1};

  @Override
  public Step<Double> run() {
    return Step.forward(whole());
  }

  /** The sequential program. */
  public Double plain() {
    return whole().integral();
  }

  private Box whole() {
    double[] peak = new SplittableRandom(seed).doubles(DIMENSIONS, 0.3, 0.7).toArray();
    return new Box(peak, new double[] {0.5, 0.5, 0.5, 0.5}, 0, taskDepth, tolerance);
  }

  record Box(double[] peak, double[] centre, int depth, int taskDepth, double tolerance)
      implements Task<Double> {
    @Override
    public Step<Double> run() {
      if (depth >= taskDepth) {
        return Step.done(integral());
      }
      double value = rule(FINE_NODES, FINE_WEIGHTS);
      return isAccurate(value)
          ? Step.done(value)
          : Step.all(List.of(half(-1), half(1))).then(two -> Step.done(two.get(0) + two.get(1)));
    }

    double integral() {
      double value = rule(FINE_NODES, FINE_WEIGHTS);
      return isAccurate(value) ? value : half(-1).integral() + half(1).integral();
    }

    private boolean isAccurate(double value) {
      return Math.abs(value - rule(COARSE_NODES, COARSE_WEIGHTS)) <= tolerance;
    }

    /** The axes are halved in turn. */
    private double radius(int axis) {
      return 0.5 / (1L << ((depth + DIMENSIONS - 1 - axis) / DIMENSIONS));
    }

    private Box half(int side) {
      int axis = depth % DIMENSIONS;
      double[] moved = centre.clone();
      moved[axis] += side * radius(axis) / 2;
      return new Box(peak, moved, depth + 1, taskDepth, tolerance);
    }

    private double rule(double[] nodes, double[] weights) {
      double[] radii = {radius(0), radius(1), radius(2), radius(3)};
      int bits = nodes.length / 2;
      double sum = 0;
      for (int point = 0; point < 1 << (bits * DIMENSIONS); point++) {
        double weight = 1;
        double squared = 0;
        double phase = 0;
        for (int axis = 0; axis < DIMENSIONS; axis++) {
          int node = (point >> (bits * axis)) & (nodes.length - 1);
          double x = centre[axis] + radii[axis] * nodes[node];
          weight *= radii[axis] * weights[node];
          squared += (x - peak[axis]) * (x - peak[axis]);
          phase += (2 + axis) * x;
        }
        sum += weight * Math.pow(1e-3 + squared, -1.3) * (2 + Math.cos(phase));
      }
      return sum;
    }
  }
}
