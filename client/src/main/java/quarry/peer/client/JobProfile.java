package quarry.peer.client;

import quarry.core.client.JobStatus;
import quarry.wire.Progress;

/**
 * What a job has cost, as its peers report it. Times are in seconds. The five kinds of CPU time add
 * up to all that workers spent, and the span and the waits to the time elapsed.
 *
 * @param elapsedS with that of the jobs which it resumes, since their work counts too
 * @param workS the CPU time of the first runs of the tasks that it needed
 * @param spanS the CPU time of its longest chain of tasks, which no number of cores shortens
 * @param cancelledS the CPU time of tasks that a search turned out not to need
 * @param reworkS the CPU time of runs that were lost, or were backups
 * @param unfinishedS the CPU time of runs that have given no result so far. Once the job has run to
 *     its end, that is rework
 */
public record JobProfile(
    double elapsedS,
    long tasks,
    double workS,
    double spanS,
    double checksS,
    double cancelledS,
    double reworkS,
    double unfinishedS,
    double longestStepS,
    long bytesMoved,
    Waits waits) {
  public static final String NOT_KEPT = "the job ended under release 0.1.0, which kept no profile";

  /**
   * What the chain of tasks that ended last was waiting for, when it was not running.
   *
   * @param otherS the rest, such as saving the job, deciding its end, and tasks that still run
   */
  public record Waits(
      double coreS, double travelS, double dataS, double checkS, double recoveryS, double otherS) {

    /**
     * Divides the time in which the longest chain did not run. The last chain may be another, and
     * have waited for longer. It misses the waits of tasks that moved or have yet to run, so the
     * keepers' count of the time with any task ready fills in.
     */
    static Waits within(double idleMs, Progress progress) {
      Progress.Waits waits = progress.getWaits();
      double restMs =
          (double) waits.getTravelMs()
              + waits.getDataMs()
              + waits.getCheckMs()
              + waits.getRecoveryMs();
      double coreMs =
          Math.max(
              (double) waits.getCoreMs(),
              Math.min((double) progress.getCorelessMs(), idleMs - restMs));
      double scale = (coreMs + restMs > idleMs ? idleMs / (coreMs + restMs) : 1) / 1e3;
      return new Waits(
          scale * coreMs,
          scale * waits.getTravelMs(),
          scale * waits.getDataMs(),
          scale * waits.getCheckMs(),
          scale * waits.getRecoveryMs(),
          Math.max(0, idleMs - coreMs - restMs) / 1e3);
    }
  }

  public static boolean isKept(JobStatus status) {
    return JobTimes.of(status).elapsed() != null;
  }

  /** All is zero unless {@link #isKept}. */
  public static JobProfile of(JobStatus status) {
    return of(status.progress(), elapsedMs(status), status.chain().hasRunToItsEnd());
  }

  static JobProfile of(Progress progress, long elapsedMs, boolean hasRunToItsEnd) {
    // A profile that release 0.2.0 kept has only the length of a whole step.
    long longestMicros =
        progress.getLongestSerialMicros() > 0
            ? progress.getLongestSerialMicros()
            : progress.getLongestStepMicros();
    long hosted = Math.max(0, progress.getCpuMicros());
    long rework = Math.clamp(progress.getReworkCpuMicros(), 0, hosted);
    long cancelled = Math.clamp(progress.getCancelledCpuMicros(), 0, hosted - rework);
    long rest = Math.max(0, progress.getSpentMicros() - hosted - progress.getCheckCpuMicros());
    return new JobProfile(
        elapsedMs / 1e3,
        progress.getTasksDone(),
        (hosted - rework - cancelled) / 1e6,
        progress.getSpanMicros() / 1e6,
        progress.getCheckCpuMicros() / 1e6,
        cancelled / 1e6,
        (rework + (hasRunToItsEnd ? rest : 0)) / 1e6,
        (hasRunToItsEnd ? 0 : rest) / 1e6,
        Math.min(longestMicros, progress.getSpanMicros()) / 1e6,
        progress.getBytesMoved(),
        Waits.within(Math.max(0, elapsedMs - progress.getSpanMicros() / 1e3), progress));
  }

  /** All that workers have spent on it. */
  public double totalCpuS() {
    return workS + checksS + cancelledS + reworkS + unfinishedS;
  }

  public static long elapsedMs(JobStatus status) {
    return status.chain().job().body().getEarlierMs() + JobTimes.of(status).elapsedMs();
  }

  /** How many cores its first runs could keep busy; 0 until it has a span. */
  public double parallelism() {
    return spanS > 0 ? workS / spanS : 0;
  }

  /** How many cores its first runs did keep busy, on average. */
  public double speedup() {
    return elapsedS > 0 ? workS / elapsedS : 0;
  }
}
