import java.util.List;
import java.util.Random;
import quarry.api.Measured;
import quarry.api.Step;
import quarry.api.Task;

/**
 * Long simulations, cut into segments that outlive lost machines. It follows {@code clusters} star
 * clusters for {@code steps} steps each, and gives the kinetic energy of each at the end.
 */
public record Orbits(int clusters, int stars, long steps) implements Task<List<Double>>, Measured {
  /** About ten seconds' worth. */
  private static final long PAIRS_PER_SEGMENT = 2_000_000_000L;

  private static final double DT = 1e-3;

  @Override
  public Step<List<Double>> run() {
    return Step.all(clusters, seed -> start(new Random(seed)));
  }

  @Override
  public double work() {
    return (double) clusters * steps;
  }

  private Segment start(Random random) {
    double[] places = random.doubles(3L * stars, -1, 1).toArray();
    double[] speeds = random.doubles(3L * stars, -0.3, 0.3).toArray();
    return new Segment(places, speeds, steps);
  }

  /** The whole state of one simulation, and how many steps are left. */
  record Segment(double[] places, double[] speeds, long left) implements Task<Double>, Measured {
    @Override
    public Step<Double> run() {
      long stars = places.length / 3;
      long now = Math.min(left, Math.max(1, PAIRS_PER_SEGMENT / (stars * stars)));
      for (long step = 0; step < now; step++) {
        advance();
      }
      return now < left
          ? Step.forward(new Segment(places, speeds, left - now))
          : Step.done(energy());
    }

    /** All that is left, so that each segment adds its own steps to the job's progress. */
    @Override
    public double work() {
      return left;
    }

    private void advance() {
      for (int i = 0; i < places.length; i += 3) {
        for (int j = 0; j < places.length; j += 3) {
          double dx = places[j] - places[i];
          double dy = places[j + 1] - places[i + 1];
          double dz = places[j + 2] - places[i + 2];
          double square = dx * dx + dy * dy + dz * dz + 1e-3;
          double pull = 3 * DT / (places.length * square * Math.sqrt(square));
          speeds[i] += pull * dx;
          speeds[i + 1] += pull * dy;
          speeds[i + 2] += pull * dz;
        }
      }
      for (int k = 0; k < places.length; k++) {
        places[k] += DT * speeds[k];
      }
    }

    private double energy() {
      double sum = 0;
      for (double speed : speeds) {
        sum += speed * speed;
      }
      return 1.5 * sum / speeds.length;
    }
  }
}
