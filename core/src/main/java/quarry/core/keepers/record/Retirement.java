package quarry.core.keepers.record;

import quarry.core.identity.Trust;
import quarry.core.job.Job;
import quarry.core.job.Runtimes;
import quarry.wire.Failure;
import quarry.wire.Motion;
import quarry.wire.Outcome;

/**
 * How a saved job ends once its runtime is retired. Its tasks are not run on another, which might
 * read them differently. Each keeper votes by its own charter, so the quorum's signatures are the
 * proof.
 */
public final class Retirement {
  public static final Motion MOTION = Motion.newBuilder().setRetirement(true).build();

  /** That of release 0.1.0. */
  private static final int FIRST_NUMBER = 25_001;

  private Retirement() {}

  /** Whether the job is of release 0.4.0 or before. No charter needs to list those. */
  public static boolean appliesTo(Job job) {
    return job.body().getRuntimeVersion() >= FIRST_NUMBER || Runtimes.predatesNotes(job.runtime());
  }

  public static boolean isDue(Job job, Trust trust) {
    return appliesTo(job) || Runtimes.isRetired(job.runtime(), trust.inForce());
  }

  /** Exports quote these words, so they cannot change. */
  static Outcome outcome(Job job) {
    return Outcome.newBuilder()
        .setFailure(
            Failure.newBuilder()
                .setKind("runtime retired")
                .setMessage(
                    "the grid was upgraded before this job ended, and no longer has its runtime, %s. Submit it again"
                        .formatted(Runtimes.describe(job.body()))))
        .build();
  }
}
