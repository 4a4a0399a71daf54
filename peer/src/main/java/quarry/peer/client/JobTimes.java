package quarry.peer.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import quarry.core.client.JobStatus;
import quarry.core.keepers.Chain;

/**
 * How far a job has come.
 *
 * @param elapsed from its submission until now, or until its end; null if release 0.1.0 ended it
 * @param fractionDone null unless it runs and measures its work
 * @param left at its pace so far; null while there is too little to go by, or it stands still
 */
public record JobTimes(
    @Nullable Duration elapsed, @Nullable Double fractionDone, @Nullable Duration left) {
  /** After this long without progress, a job stands still. */
  public static final long STALLED_MS = 30_000;

  private static final double LEAST_FRACTION = 0.01;

  /** Until a job has spread, its pace is several times too slow. */
  private static final long SPREADING_MS = 5_000;

  public static JobTimes of(JobStatus status) {
    Chain chain = status.chain();
    long untilMs = chain.hasEnded() ? chain.account().getEndedMs() : System.currentTimeMillis();
    if (untilMs <= 0) {
      return new JobTimes(null, null, null);
    }
    // Two machines' clocks are compared, and the later one's may be behind.
    Duration elapsed = Duration.ofMillis(Math.max(0, untilMs - chain.job().body().getCreatedMs()));
    double total = chain.job().body().getWorkTotal();
    if (chain.hasEnded() || !(total > 0)) {
      return new JobTimes(elapsed, null, null);
    }
    double done = status.progress().getWorkDone();
    double fraction = done > 0 ? Math.min(1, done / total) : 0;
    // The time before it found a host says nothing about its pace.
    long hostedMs = status.progress().getElapsedMs();
    long workedMs = hostedMs > 0 ? hostedMs : elapsed.toMillis();
    boolean hasPace =
        fraction >= LEAST_FRACTION
            && workedMs >= SPREADING_MS
            && status.progress().getMsSinceProgress() < STALLED_MS
            && !status.isStranded();
    long leftMs = Math.round(workedMs * (1 - fraction) / fraction);
    return new JobTimes(elapsed, fraction, hasPace ? Duration.ofMillis(leftMs) : null);
  }

  /** 0 if it is not known. */
  public long elapsedMs() {
    return elapsed == null ? 0 : elapsed.toMillis();
  }
}
