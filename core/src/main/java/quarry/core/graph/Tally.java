package quarry.core.graph;

import quarry.core.facts.Cost;
import quarry.wire.Lead;
import quarry.wire.Progress;
import quarry.wire.ProgressOrBuilder;

/** Adds up what peers report of their work. */
public final class Tally {
  private static final int MAX_LEAD_BYTES = 512;

  private Tally() {}

  /** Adds the totals, which are the figures that only grow. */
  public static void add(Progress.Builder sum, ProgressOrBuilder work) {
    sum.setTasksDone(Cost.sum(sum.getTasksDone(), work.getTasksDone()))
        .setCpuMicros(Cost.sum(sum.getCpuMicros(), work.getCpuMicros()))
        .setCheckCpuMicros(Cost.sum(sum.getCheckCpuMicros(), work.getCheckCpuMicros()))
        .setReworkCpuMicros(Cost.sum(sum.getReworkCpuMicros(), work.getReworkCpuMicros()))
        .setCancelledCpuMicros(Cost.sum(sum.getCancelledCpuMicros(), work.getCancelledCpuMicros()))
        .setBytesMoved(Cost.sum(sum.getBytesMoved(), work.getBytesMoved()))
        .setLongestStepMicros(Math.max(sum.getLongestStepMicros(), work.getLongestStepMicros()))
        .setLongestSerialMicros(
            Math.max(sum.getLongestSerialMicros(), work.getLongestSerialMicros()))
        // One "not a number" from a liar would otherwise spoil the sum for the rest of the job.
        .setWorkDone(
            sum.getWorkDone() + (Double.isFinite(work.getWorkDone()) ? work.getWorkDone() : 0))
        .setWorkRegained(
            sum.getWorkRegained()
                + (Double.isFinite(work.getWorkRegained()) ? work.getWorkRegained() : 0))
        .setRecoveries(Cost.sum(sum.getRecoveries(), work.getRecoveries()));
    if (work.hasBest() && work.getBest().getSerializedSize() <= MAX_LEAD_BYTES) {
      sum.setBest(sum.hasBest() ? better(sum.getBest(), work.getBest()) : work.getBest());
    }
  }

  /** What is left of the totals without their {@link Cost}. */
  static Progress.Builder overheads(ProgressOrBuilder work) {
    Progress.Builder rest = Progress.newBuilder();
    add(rest, work);
    return rest.clearTasksDone()
        .setCpuMicros(rest.getReworkCpuMicros())
        .clearCheckCpuMicros()
        .clearWorkDone()
        .clearWorkRegained();
  }

  /** The first, unless the second has got further in the same search. */
  public static Lead better(Lead first, Lead second) {
    return first.getSearch() == second.getSearch() && second.getRank() < first.getRank()
        ? second
        : first;
  }
}
