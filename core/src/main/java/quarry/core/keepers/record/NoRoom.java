package quarry.core.keepers.record;

import java.time.Duration;
import quarry.wire.Charter;
import quarry.wire.Failure;
import quarry.wire.Motion;
import quarry.wire.Outcome;

/**
 * How a saved job ends if no quorum finds room for its value. Each keeper votes by what it has seen
 * itself, so the quorum's signatures are the proof.
 */
public final class NoRoom {
  public static final Motion MOTION = Motion.newBuilder().setNoRoom(true).build();

  /** Exports quote these words, so they cannot change. */
  static final Outcome OUTCOME =
      Outcome.newBuilder()
          .setFailure(
              Failure.newBuilder()
                  .setKind("no room")
                  .setMessage(
                      "too few peers had room to keep the job's value, in all or in its researcher's"
                          + " share. Return less, or resume the job once older results have expired"
                          + " or volunteers give more disk"))
          .build();

  /** Running jobs may free room, and meanwhile the value can be read as not final. */
  private static final long PATIENCE_MS = Duration.ofMinutes(50).toMillis();

  /** A longer gap between two ticks is a sleep, in which nothing was seen. */
  private static final long LONGEST_TICK_MS = 60_000;

  private long waitedMs;
  private long waitedForAbsentMs;
  private long tickedMs;
  private boolean isShort;

  /**
   * A hand-over or a restart hides the shortage for seconds, so the wait only runs backwards then.
   */
  public void tick(long nowMs, boolean isShort, boolean absentWouldHelp) {
    long passedMs = Math.min(nowMs - tickedMs, LONGEST_TICK_MS);
    tickedMs = nowMs;
    waitedMs =
        Math.clamp(waitedMs + (isShort && !absentWouldHelp ? passedMs : -passedMs), 0, PATIENCE_MS);
    waitedForAbsentMs = Math.max(0, waitedForAbsentMs + (isShort ? passedMs : -passedMs));
    this.isShort = isShort;
  }

  public boolean isDue(Charter.Body charter) {
    // Closed lids must not fail a job, so keepers that may have room get a whole retention.
    long longestMs = Math.max(PATIENCE_MS, charter.getRetentionMs());
    return isShort && (waitedMs == PATIENCE_MS || waitedForAbsentMs >= longestMs);
  }
}
