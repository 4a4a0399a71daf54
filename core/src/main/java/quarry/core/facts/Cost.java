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

  public static Cost of(ProgressOrBuilder said) {
    return new Cost(
        Math.max(0, said.getTasksDone()),
        Math.max(0, said.getCpuMicros() - said.getReworkCpuMicros()),
        Math.max(0, said.getCheckCpuMicros()),
        sane(said.getWorkDone()),
        sane(said.getWorkRegained()));
  }

  public Cost plus(Cost more) {
    return new Cost(
        tasks + more.tasks,
        cpuMicros + more.cpuMicros,
        checkMicros + more.checkMicros,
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

  private static double sane(double work) {
    return Double.isFinite(work) && work > 0 ? work : 0;
  }
}
