package quarry.core.facts;

import quarry.wire.Progress;
import quarry.wire.ProgressOrBuilder;

/**
 * The work that a fact stands for, without rework. It goes wherever the fact does, so whoever uses
 * the fact counts it once. It is reported, and not certified.
 *
 * @param regained the part of {@code work} that was read back, and says nothing of the pace
 */
public record Cost(long tasks, long cpuMicros, long checkMicros, double work, double regained) {
  public static final Cost NONE = new Cost(0, 0, 0, 0, 0);

  /** No job comes near it: in microseconds it is 36,000 years. */
  private static final long MAX_COUNT = 1L << 60;

  public static Cost of(ProgressOrBuilder said) {
    return new Cost(
        possible(said.getTasksDone()),
        Math.max(0, possible(said.getCpuMicros()) - possible(said.getReworkCpuMicros())),
        possible(said.getCheckCpuMicros()),
        sane(said.getWorkDone()),
        sane(said.getWorkRegained()));
  }

  /** Of two reported counts. It cannot overflow, and takes one that is impossible for 0. */
  public static long sum(long count, long more) {
    return Math.min(MAX_COUNT, possible(count) + possible(more));
  }

  public Cost plus(Cost more) {
    return new Cost(
        sum(tasks, more.tasks),
        sum(cpuMicros, more.cpuMicros),
        sum(checkMicros, more.checkMicros),
        work + more.work,
        regained + more.regained);
  }

  /** Of two accounts of one task, the one that has seen more of it. */
  public Cost orFuller(Cost other) {
    return other.cpuMicros > cpuMicros || (other.cpuMicros == cpuMicros && other.tasks > tasks)
        ? other
        : this;
  }

  public Cost asRegained() {
    return new Cost(tasks, cpuMicros, checkMicros, work, work);
  }

  public Progress.Builder wire() {
    return Progress.newBuilder()
        .setTasksDone(tasks)
        .setCpuMicros(cpuMicros)
        .setCheckCpuMicros(checkMicros)
        .setWorkDone(work)
        .setWorkRegained(regained);
  }

  private static long possible(long count) {
    return count >= 0 && count <= MAX_COUNT ? count : 0;
  }

  private static double sane(double work) {
    return Double.isFinite(work) && work > 0 ? work : 0;
  }
}
