package quarry.core.keepers.record;

import quarry.core.identity.Identity;
import quarry.core.identity.Trust;
import quarry.core.job.Job;
import quarry.wire.Failure;
import quarry.wire.Motion;
import quarry.wire.Outcome;

/**
 * How a saved job ends once its signer is revoked, since no peer runs it then. Each keeper votes by
 * its own charter, so the quorum's signatures are the proof.
 */
public final class Revocation {
  public static final Motion MOTION = Motion.newBuilder().setRevocation(true).build();

  /** Exports quote these words, so they cannot change. */
  static final Outcome OUTCOME =
      Outcome.newBuilder()
          .setFailure(
              Failure.newBuilder()
                  .setKind("revoked")
                  .setMessage(
                      "the operator revoked the member or the machine that submitted this job, so"
                          + " no peer may run it. Submit it again from a machine that is not revoked"))
          .build();

  private Revocation() {}

  /** A stolen machine's key must not cancel the jobs that its owner submits from another. */
  public static boolean voids(Motion motion, Trust trust) {
    return motion.hasCancellation()
        && trust.isRevoked(trust.signatures().identify(motion.getCancellation().getSigner()));
  }

  public static boolean appliesTo(Job job, Trust trust) {
    return trust.isRevoked(Identity.of(job.submission().getSignature().getSigner()));
  }
}
