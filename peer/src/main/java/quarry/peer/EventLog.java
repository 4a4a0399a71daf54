package quarry.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A peer's events, one a line, in two files of bounded size. A thread of its own writes them, since
 * the event may be that the disk hangs.
 */
public final class EventLog implements Consumer<Metrics.Event>, AutoCloseable {
  public static final String FILE_NAME = "peer.log";
  static final String OLDER_FILE_NAME = "peer.log.1";
  static final long MAX_FILE_BYTES = 1 << 20;

  /** So that a flood can neither keep the disk busy nor wipe the log in a moment. */
  private static final int MAX_LINES_PER_SECOND = 50;

  private static final int MAX_WAITING_LINES = 1024;
  private static final long LAST_LINES_S = 5;

  private final Path file;
  private final AtomicLong linesLost = new AtomicLong();
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MAX_WAITING_LINES),
          Thread.ofPlatform().daemon().name("quarry-log").factory(),
          (_, _) -> linesLost.incrementAndGet());
  private long second;
  private int linesThisSecond;

  EventLog(Path folder) {
    file = folder.resolve(FILE_NAME);
    // The event may also be that no thread can start.
    writer.prestartCoreThread();
  }

  @Override
  public synchronized void accept(Metrics.Event event) {
    linesThisSecond = event.time().getEpochSecond() == second ? linesThisSecond + 1 : 1;
    second = event.time().getEpochSecond();
    if (linesThisSecond > MAX_LINES_PER_SECOND) {
      linesLost.incrementAndGet();
    } else {
      long missing = linesLost.getAndSet(0);
      writer.execute(() -> append(event, missing));
    }
  }

  /** Waits a moment for the last lines. */
  @Override
  public void close() throws InterruptedException {
    writer.shutdown();
    boolean _ = writer.awaitTermination(LAST_LINES_S, TimeUnit.SECONDS);
  }

  private void append(Metrics.Event event, long missing) {
    String gap = missing == 0 ? "" : "(" + missing + " lines are missing here)\n";
    String line = event.time() + " " + event.name() + " " + event.detail() + "\n";
    try {
      if (Files.exists(file) && Files.size(file) > MAX_FILE_BYTES) {
        Files.move(file, file.resolveSibling(OLDER_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
      }
      Files.writeString(file, gap + line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException diskFull) {
      linesLost.addAndGet(missing + 1);
    }
  }
}
