package quarry.core.keepers;

import quarry.core.job.Job;
import quarry.wire.Failure;
import quarry.wire.Motion;
import quarry.wire.Outcome;

/**
 * How a saved job ends once no peer of this protocol has its runtime. Its tasks are not run on
 * another, which might read them differently.
 */
public final class Retirement {
  static final Motion MOTION = Motion.newBuilder().setRetirement(true).build();

  private static final int FIRST_RUNTIME = 25_001;
  private static final int REVISIONS_PER_JDK = 1000;

  /** Raise it only with the protocol: every keeper must agree. */
  private static final int LAST_RETIRED_REVISION = 3;

  private Retirement() {}

  public static boolean appliesTo(Job job) {
    int runtime = job.body().getRuntimeVersion();
    return runtime >= FIRST_RUNTIME && runtime % REVISIONS_PER_JDK <= LAST_RETIRED_REVISION;
  }

  /** Exports quote these words, so they cannot change. */
  static Outcome outcome(Job job) {
    return Outcome.newBuilder()
        .setFailure(
            Failure.newBuilder()
                .setKind("runtime retired")
                .setMessage(
                    "the grid was upgraded before this job ended, and no longer has its runtime, %s. Submit it again"
                        .formatted(job.body().getRuntimeVersion())))
        .build();
  }
}
