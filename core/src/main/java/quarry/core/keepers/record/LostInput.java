package quarry.core.keepers.record;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import quarry.model.Hash;
import quarry.wire.Charter;
import quarry.wire.Failure;
import quarry.wire.Motion;
import quarry.wire.Outcome;

/**
 * How a saved job ends if the grid no longer has a result that it reads. Each keeper votes by what
 * it has seen itself, so the quorum's signatures are the proof.
 */
public final class LostInput {
  private static final long PATIENCE_MS = Duration.ofMinutes(50).toMillis();

  private LostInput() {}

  public static Motion motion(Hash input) {
    return Motion.newBuilder().setLostInput(input.bytes()).build();
  }

  /** Closed lids and splits must not fail a job, so absent holders get a whole retention. */
  public static boolean isDue(
      long missingMs, Charter.Body charter, BooleanSupplier mayBeWithTheAbsent) {
    return missingMs >= PATIENCE_MS
        && (missingMs >= charter.getRetentionMs() || !mayBeWithTheAbsent.getAsBoolean());
  }

  /** Exports quote these words, so they cannot change. */
  static Outcome outcome(Motion motion) {
    return Outcome.newBuilder()
        .setFailure(
            Failure.newBuilder()
                .setKind("input lost")
                .setMessage(
                    "it reads the result of job %s, which the grid no longer has. Submit both again"
                        .formatted(Hash.from(motion.getLostInput()).hex())))
        .build();
  }
}
