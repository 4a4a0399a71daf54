package quarry.cli.job;

import java.time.Duration;
import quarry.cli.Output;
import quarry.model.inputs.InputPacker;

/** Shows bytes being dealt with: a live bar on a terminal, and a line now and then in a log. */
final class ProgressBar implements InputPacker.Progress, AutoCloseable {
  private static final int WIDTH = 24;
  private static final long QUIET_MS = 500;
  private static final long LIVE_GAP_MS = 100;
  private static final long LOG_GAP_MS = 5_000;

  private final boolean live = Boolean.getBoolean("quarry.terminal");
  private final long startNanos = System.nanoTime();
  private final String activity;
  private final Output output;
  private long nextMs = live ? QUIET_MS : LOG_GAP_MS;
  private boolean isShown;

  ProgressBar(String activity, Output output) {
    this.activity = activity;
    this.output = output;
  }

  @Override
  public synchronized void at(long doneBytes, long allBytes) {
    long elapsedMs = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    if (elapsedMs < nextMs || allBytes == 0) {
      return;
    }
    nextMs = elapsedMs + (live ? LIVE_GAP_MS : LOG_GAP_MS);
    int filled = (int) (WIDTH * doneBytes / allBytes);
    String line =
        "%s [%s%s] %d of %d MB, %d MB/s"
            .formatted(
                activity,
                "#".repeat(filled),
                "-".repeat(WIDTH - filled),
                doneBytes / 1_000_000,
                allBytes / 1_000_000,
                doneBytes / elapsedMs / 1000);
    if (live) {
      isShown = true;
      output.err().print(Follower.ERASE_LINE + line);
      output.err().flush();
    } else {
      output.note(line);
    }
  }

  @Override
  public synchronized void close() {
    nextMs = Long.MAX_VALUE;
    if (isShown) {
      output.err().print(Follower.ERASE_LINE);
      output.err().flush();
    }
  }
}
