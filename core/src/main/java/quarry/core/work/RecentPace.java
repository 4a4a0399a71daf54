package quarry.core.work;

import java.util.ArrayDeque;
import quarry.wire.Progress;

/**
 * How fast a job has lately done its measured work. The time before a wait says nothing of that.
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

  /** Notes the job's progress, and gives its work a second, or 0 if that is not known. */
  double perSecond(Progress.Builder progress, long nowMs) {
    long waitMs = WAIT_MS + 2 * Math.max(0, progress.getLongestStepMicros() / 1000);
    if (progress.getWorkDone() < latest.done || nowMs - latest.atMs > waitMs) {
      samples.clear();
    }
    if (progress.getWorkDone() != latest.done) {
      latest = new Sample(nowMs, progress.getWorkDone());
      sinceMs = samples.isEmpty() ? nowMs : sinceMs;
      add(Math.max(Math.max(WINDOW_MS, 2 * waitMs), (nowMs - sinceMs) / 4));
    }
    Sample first = samples.peekFirst();
    return first == null || latest.atMs - first.atMs < LEAST_MS
        ? 0
        : 1000 * (latest.done - first.done) / (latest.atMs - first.atMs);
  }

  private void add(long windowMs) {
    samples.removeIf(sample -> latest.atMs - sample.atMs > windowMs);
    if (samples.isEmpty() || latest.atMs - samples.getLast().atMs >= windowMs / SAMPLES) {
      samples.add(latest);
    }
  }
}
