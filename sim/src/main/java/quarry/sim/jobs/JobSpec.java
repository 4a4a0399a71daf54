package quarry.sim.jobs;

import java.util.stream.LongStream;
import quarry.sim.world.Mix;
import quarry.wire.Task;

/**
 * A synthetic job. Every task carries these few numbers, so nothing is stored for any task.
 *
 * @param depth for {@link Shape#SKEWED}, {@link Shape#SPINE} and both kinds of rounds. With 1,
 *     every value of a {@link Shape#BULKY} job is large
 * @param leafUs the least time that a leaf takes on a machine of speed 1
 * @param maxLeafUs the most; times in between are heavy-tailed
 * @param salt varies the values, the times and the places of answers
 */
public record JobSpec(Shape shape, int leaves, int depth, int leafUs, int maxLeafUs, long salt) {
  private static final int DEFAULT_DEPTH = 40;
  private static final double PARETO_ALPHA = 1.2;

  public static JobSpec of(Shape shape, int leaves, int leafMs) {
    return new JobSpec(shape, leaves, DEFAULT_DEPTH, leafMs * 1000, leafMs * 1000, 0);
  }

  public JobSpec withDepth(int depth) {
    return new JobSpec(shape, leaves, depth, leafUs, maxLeafUs, salt);
  }

  public JobSpec withTailUpToMs(int maxLeafMs) {
    return new JobSpec(shape, leaves, depth, leafUs, maxLeafMs * 1000, salt);
  }

  public JobSpec withSalt(long salt) {
    return new JobSpec(shape, leaves, depth, leafUs, maxLeafUs, salt);
  }

  public Task root() {
    return Tasks.root(this).task();
  }

  /** Runs the whole job in sequence, which takes about a second for each 10 million tasks. */
  public Oracle.Answer answer() {
    return Oracle.solve(this);
  }

  /** About how long a leaf takes on average. */
  public double meanLeafUs() {
    return LongStream.range(0, 1000).map(this::timeOfLeafUs).sum() / 1000.0;
  }

  /** A draw from a Pareto distribution between the two limits, fixed by the leaf's number. */
  long timeOfLeafUs(long leaf) {
    if (maxLeafUs <= leafUs) {
      return leafUs;
    }
    double u = Mix.unit(Mix.of(~salt, leaf));
    double floor = StrictMath.pow((double) leafUs / maxLeafUs, PARETO_ALPHA);
    return (long) (leafUs * StrictMath.pow(1 - u * (1 - floor), -1 / PARETO_ALPHA));
  }
}
