package quarry.peer.client;

import quarry.core.client.JobStatus;
import quarry.wire.Progress;

/**
 * What a job has cost, as its peers report it. Times are in seconds.
 *
 * @param elapsedS with that of the jobs which it resumes, since their work counts too
 * @param workS the CPU time of its tasks' first runs
 * @param spanS the CPU time of its longest chain of tasks, which no number of cores shortens
 * @param cancelledS the CPU time of tasks that a search turned out not to need
 * @param reworkS the CPU time that was thrown away because of a fault or a lie
 */
public record JobProfile(
    double elapsedS,
    long tasks,
    double workS,
    double spanS,
    double checksS,
    double cancelledS,
    double reworkS,
    double longestStepS,
    long bytesMoved,
    Waits waits) {
  public static final String NOT_KEPT = "the job ended under release 0.1.0, which kept no profile";

  /** What the chain of tasks that ended last was waiting for, when it was not running. */
  public record Waits(
      double coreS, double travelS, double dataS, double checkS, double recoveryS) {}

  public static boolean isKept(JobStatus status) {
    return JobTimes.of(status).elapsed() != null;
  }

  /** All is zero unless {@link #isKept}. */
  public static JobProfile of(JobStatus status) {
    Progress progress = status.progress();
    Progress.Waits waits = progress.getWaits();
    // A profile that release 0.2.0 kept has only the length of a whole step.
    long longestMicros =
        progress.getLongestSerialMicros() > 0
            ? progress.getLongestSerialMicros()
            : progress.getLongestStepMicros();
    return new JobProfile(
        elapsedMs(status) / 1e3,
        progress.getTasksDone(),
        progress.getCpuMicros() / 1e6,
        progress.getSpanMicros() / 1e6,
        progress.getCheckCpuMicros() / 1e6,
        progress.getCancelledCpuMicros() / 1e6,
        progress.getReworkCpuMicros() / 1e6,
        Math.min(longestMicros, progress.getSpanMicros()) / 1e6,
        progress.getBytesMoved(),
        new Waits(
            waits.getCoreMs() / 1e3,
            waits.getTravelMs() / 1e3,
            waits.getDataMs() / 1e3,
            waits.getCheckMs() / 1e3,
            waits.getRecoveryMs() / 1e3));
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
