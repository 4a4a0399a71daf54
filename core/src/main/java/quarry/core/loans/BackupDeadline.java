package quarry.core.loans;

import quarry.core.kernel.Timings;

/**
 * The one backup policy. A holder can fake progress, so every loan is due a backup at some age,
 * whatever it reports. A step cannot move, so its backup is a second run, and waits for as long as
 * the job's steps take. A task that has spawned is handed over, which wastes nothing, and waits for
 * a part of its age. That part is the most that a liar can add to a job's time.
 */
public final class BackupDeadline {
  /** What a backup is worth now. */
  public enum Due {
    NOTHING,
    AN_IDLE_CORE,
    ANY_CORE
  }

  /**
   * What a job's deadlines depend on.
   *
   * @param stepMs the longest of its steps that this peer knows of
   * @param staggerMs how much longer this lender waits, since others go before it
   */
  public record Pace(long stepMs, long attainedMicros, long staggerMs) {}

  private static final double PART_OF_AGE = 0.4;

  /** A second run that takes a core from other work waits for so many of the job's steps. */
  private static final int DISPLACING_STEPS = 10;

  private BackupDeadline() {}

  /** How long a step may take. Machines differ, and so do one job's steps. */
  public static long ofStep(long longestMs) {
    return Timings.STEP_SLACK_MS + 2 * Math.min(longestMs, Timings.LONGEST_STEP_MS);
  }

  /**
   * @param ageMs how long others had the task before its latest holder
   * @param heldMs how long that one has had it
   * @param runs how many are running its step, or 0 if a backup would be a hand-over
   * @param isInFirstStep whether no holder has said that it is past that, as one that awaits its
   *     checks has
   */
  static Due of(Pace pace, long ageMs, long heldMs, int runs, boolean isInFirstStep) {
    long waitedMs = heldMs - pace.staggerMs();
    long partMs = runs > 0 && isInFirstStep ? 0 : (long) (PART_OF_AGE * (double) ageMs);
    // If two runs are both slow, the step is most likely just long.
    long idleMs =
        runs == 0
            ? Timings.SPAWNED_SLACK_MS + partMs
            : Math.max(ofStep(pace.stepMs()), runs > 1 ? ageMs : partMs);
    long displacingMs =
        Math.clamp(
                pace.attainedMicros() / 500, Timings.MIN_DISPLACING_MS, Timings.MAX_DISPLACING_MS)
            + (runs == 0 ? 0 : Math.min(Timings.LONGEST_STEP_MS, DISPLACING_STEPS * pace.stepMs()));
    if (waitedMs >= Math.max(idleMs + displacingMs, 2 * ageMs)) {
      return Due.ANY_CORE;
    }
    return waitedMs >= idleMs ? Due.AN_IDLE_CORE : Due.NOTHING;
  }
}
