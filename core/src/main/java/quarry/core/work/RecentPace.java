package quarry.core.work;

import java.util.ArrayDeque;
import quarry.wire.Progress;

/**
 * How fast a job has lately done its measured work. The time before a wait says nothing of that,
 * and neither does work that is read back from ledgers, as after a resume.
 */
final class RecentPace {
  /** Longer than any keeper waits for news. */
  private static final long WAIT_MS = 6_000;

  /** Until a job has spread, its pace is several times too slow. */
  private static final long LEAST_MS = 5_000;

  /** It looks back so far, or over a quarter of the time since the last wait. */
  private static final long WINDOW_MS = 15_000;

  private static final int SAMPLES = 16;

  private record Sample(long atMs, double done) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private Sample latest = new Sample(0, 0);
  private long sinceMs;
  private double done;
  private double regained;

  /**
   * The last that was known stands until there is a new one, or the time left would come and go.
   */
  private double pace;

  /** Notes the job's progress, and gives its work a second, or 0 until that is known. */
  double perSecond(Progress.Builder progress, long nowMs) {
    long waitMs = WAIT_MS + 2 * Math.max(0, progress.getLongestStepMicros() / 1000);
    if (progress.getWorkDone() < done || nowMs - latest.atMs > waitMs) {
      samples.clear();
    }
    double fresh =
        progress.getWorkDone() - done - Math.max(0, progress.getWorkRegained() - regained);
    done = progress.getWorkDone();
    regained = progress.getWorkRegained();
    if (fresh > 0) {
      latest = new Sample(nowMs, samples.isEmpty() ? 0 : latest.done + fresh);
      sinceMs = samples.isEmpty() ? nowMs : sinceMs;
      add(Math.max(Math.max(WINDOW_MS, 2 * waitMs), (nowMs - sinceMs) / 4));
    }
    Sample first = samples.peekFirst();
    if (first != null && latest.atMs - first.atMs >= LEAST_MS) {
      pace = 1000 * (latest.done - first.done) / (latest.atMs - first.atMs);
    }
    return pace;
  }

  private void add(long windowMs) {
    samples.removeIf(sample -> latest.atMs - sample.atMs > windowMs);
    if (samples.isEmpty() || latest.atMs - samples.getLast().atMs >= windowMs / SAMPLES) {
      samples.add(latest);
    }
  }
}
