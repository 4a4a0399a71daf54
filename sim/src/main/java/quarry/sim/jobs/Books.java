package quarry.sim.jobs;

import java.util.Objects;
import quarry.sim.world.Mix;
import quarry.wire.Task;

/**
 * What the cores really did for one job, whatever the peers report. Times are for a machine of
 * speed 1. Hosts cut steps where they like, so the books count the tasks that take time, each as a
 * step. They cannot see why one ran: they take its first run as the work, the next f as its checks,
 * and any more as extra.
 */
public final class Books {
  /**
   * Sums over the steps that ran.
   *
   * @param steps how many different ones finished
   * @param runs how many runs finished
   * @param extraUs runs past the f + 1 that a step needs: rework, backups, audits and panels
   * @param abandonedUs runs that were cancelled, ran out of fuel or died with their machine
   */
  public record Totals(
      long steps, long runs, long firstUs, long checkUs, long extraUs, long abandonedUs) {
    public static final Totals ZERO = new Totals(0, 0, 0, 0, 0, 0);

    public Totals plus(Totals other) {
      return new Totals(
          steps + other.steps,
          runs + other.runs,
          firstUs + other.firstUs,
          checkUs + other.checkUs,
          extraUs + other.extraUs,
          abandonedUs + other.abandonedUs);
    }

    public long allUs() {
      return firstUs + checkUs + extraUs + abandonedUs;
    }

    public double runsPerStep() {
      return (double) runs / Math.max(1, steps);
    }

    public double checkCost() {
      return (double) checkUs / Math.max(1, firstUs);
    }
  }

  private final RunCounts counts = new RunCounts();
  private final Discredits discredits = new Discredits();
  private long steps;
  private long runs;
  private long firstUs;
  private long checkUs;
  private long extraUs;
  private long abandonedUs;
  private long discreditedUs;
  private long innerTasks;
  private long innerRuns;

  public Totals totals() {
    return new Totals(steps, runs, firstUs, checkUs, extraUs, abandonedUs);
  }

  /** The part of the extra runs that were of steps which had run below a discredited task. */
  public long discreditedUs() {
    return discreditedUs;
  }

  /** How many runs of the task have finished. */
  public int runsOf(Task task) {
    return counts.get(key(Objects.requireNonNull(Node.of(task))));
  }

  /** Splits and joins take next to no time here, but in a real job they may take much. */
  public double runsPerInnerTask() {
    return (double) innerRuns / Math.max(1, innerTasks);
  }

  void enterInner(Node node) {
    innerRuns++;
    innerTasks += counts.increment(key(node)) == 1 ? 1 : 0;
  }

  void discredit(Node task, long nowUs) {
    discredits.add(task, nowUs);
  }

  void abandon(long us) {
    abandonedUs += us;
  }

  void enter(Node node, int collusion) {
    long us = Tasks.costUs(node);
    runs++;
    int count = counts.increment(key(node));
    if (count == 1) {
      steps++;
      firstUs += us;
      discredits.ranFirst(key(node));
    } else if (count <= collusion + 1) {
      checkUs += us;
    } else {
      extraUs += us;
      discreditedUs += discredits.explains(node, key(node)) ? us : 0;
    }
  }

  static long key(Node node) {
    return Mix.of(Mix.of(Mix.of(node.depth(), node.op().name().hashCode()), node.a()), node.b());
  }
}
