package quarry.core.kernel;

import quarry.core.job.Job;
import quarry.model.Cuts;

/**
 * How seldom a job's peers speak of it. A job can spare a twentieth of its age, and its steps,
 * batches, renewals and deposits grow with that. So a young job is as quick as the network, and an
 * old one costs its volunteers little traffic.
 *
 * @param spareMs how much of one peer's work a crash may cost the job
 */
public record JobPace(long spareMs) {
  /** The pace of every job of over 100 s. A crash may cost no more seconds of work. */
  public static final int MOST_TICKS = 5;

  private static final int AGE_PER_SPARE = 20;

  /** Longer steps and batches save few bytes, and hold other jobs up: see journal/pace.md. */
  private static final int MOST_STRETCH = 4;

  public JobPace {
    spareMs = Math.clamp(spareMs, 0, MOST_TICKS * Timings.TICK_MS);
  }

  /** A job that has waited, or whose date is wrong here, is no older than its CPU time. */
  public static JobPace of(Job job, long attainedMicros, long wallMs) {
    long ageMs = Math.min(wallMs - job.body().getCreatedMs(), attainedMicros / 1000);
    return new JobPace(ageMs / AGE_PER_SPARE);
  }

  /** Between two renewals of a loan, and between two deposits of a ledger. */
  public int ticks() {
    return Math.clamp(spareMs / Timings.TICK_MS, 1, MOST_TICKS);
  }

  /** Between two signs of life from a checker, whose first shows that the request has come. */
  public long stillWantedMs() {
    return Math.max(spareMs, Timings.STILL_WANTED_MS);
  }

  /** How many times the usual length its steps may be, while no core is idle. */
  public int stretch() {
    return Math.clamp(spareMs / Cuts.STEP_MS, 1, MOST_STRETCH);
  }

  /** The work that fills a batch, while no core is idle. */
  public long batchMicros() {
    return Timings.BATCH_MICROS * (1 + stretch()) / 2;
  }
}
