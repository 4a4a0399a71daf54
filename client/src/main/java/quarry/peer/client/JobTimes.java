package quarry.peer.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import quarry.core.client.JobStatus;
import quarry.core.keepers.record.Chain;

/**
 * How far a job has come.
 *
 * @param elapsed from its submission until now, or until its end; null if release 0.1.0 ended it
 * @param fractionDone null unless it runs and measures its work
 * @param left at its recent pace; null while there is too little to go by, or it stands still
 * @param noEstimateBecause why a job that runs has no time left; otherwise empty
 */
public record JobTimes(
    @Nullable Duration elapsed,
    @Nullable Double fractionDone,
    @Nullable Duration left,
    String noEstimateBecause) {
  /** After this long without progress, a job stands still. */
  public static final long STALLED_MS = 30_000;

  private static final double LEAST_FRACTION = 0.01;

  /** The last results have still to be joined and checked. */
  private static final double MOST_FRACTION = 0.99;

  public static JobTimes of(JobStatus status) {
    Chain chain = status.chain();
    long untilMs = chain.hasEnded() ? chain.account().getEndedMs() : System.currentTimeMillis();
    if (untilMs <= 0) {
      return new JobTimes(null, null, null, "");
    }
    // Two machines' clocks are compared, and the later one's may be behind.
    Duration elapsed = Duration.ofMillis(Math.max(0, untilMs - chain.job().body().getCreatedMs()));
    double total = chain.job().body().getWorkTotal();
    if (chain.hasEnded() || status.notFinal() != null) {
      return new JobTimes(elapsed, null, null, "");
    } else if (!(total > 0)) {
      return new JobTimes(elapsed, null, null, "the job does not measure its work");
    }
    double done = status.progress().getWorkDone();
    double fraction = done > 0 ? Math.min(MOST_FRACTION, done / total) : 0;
    double pace = status.progress().getWorkPerSecond();
    String obstacle = "";
    // A job of long tasks gets on in leaps.
    long leapMs = 2 * (status.progress().getLongestStepMicros() / 1000);
    if (status.progress().getMsSinceProgress() >= STALLED_MS + leapMs || status.isStranded()) {
      obstacle = "the job is held up";
    } else if (done >= total) {
      obstacle = "its measured work is done, and joins or checks remain";
    } else if (fraction < LEAST_FRACTION) {
      obstacle = "less than 1% of its work is done";
    } else if (!(pace > 0)) {
      obstacle = "its pace is not known yet";
    }
    Duration left =
        obstacle.isEmpty() ? Duration.ofMillis(Math.round(1000 * (total - done) / pace)) : null;
    return new JobTimes(elapsed, fraction, left, obstacle);
  }

  /** 0 if it is not known. */
  public long elapsedMs() {
    return elapsed == null ? 0 : elapsed.toMillis();
  }
}
