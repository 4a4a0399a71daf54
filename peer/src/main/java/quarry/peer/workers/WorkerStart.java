package quarry.peer.workers;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.peer.keys.PrivateFiles;
import quarry.peer.volunteer.Preferences;
import quarry.runtime.worker.ChildProtocol;
import quarry.runtime.worker.Frames;
import quarry.wire.FromWorker;

/**
 * Starts a worker, and lends it a scratch file on which to test its confinement.
 *
 * <p>A worker that the system does not confine gets no work, unless the machine's owner allows it.
 * Then, where the confinement is on trial, one that ends or hangs before its first word is started
 * once more without it. No job's code has reached it by then, so no job can bring that about.
 */
final class WorkerStart {
  private static final int MAX_FIRST_BYTES = 64 << 10;

  /**
   * In a worker's report: it could do what every system's confinement denies, or the system has
   * refused the confinement. Kept workers of earlier releases use the same words.
   */
  private static final Pattern UNCONFINED =
      Pattern.compile(
          "not denied: [a-z, ]*(writing files|starting programs)|asked for: (nothing|none|no seccomp)");

  private final Path profile;
  private final @Nullable Duration trial;
  private volatile @Nullable Process process;
  private volatile boolean killed;

  /**
   * {@code trial} is how long a confined worker may take to speak, or null if it is never freed.
   */
  WorkerStart(Path profile, @Nullable Duration trial) {
    this.profile = profile;
    this.trial = trial;
  }

  /** Returns once the worker has spoken or ended. */
  Process start(ProcessBuilder builder) throws IOException {
    long number = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    Path scratch = profile.resolve(PrivateFiles.DRAFT_PREFIX + number);
    try {
      Files.createFile(scratch);
    } catch (IOException fullOrFailing) {
      // The worker then reports that it could not test files.
    }
    try {
      builder.environment().put(ChildProtocol.SCRATCH_VARIABLE, scratch.toString());
      Process worker = launch(builder);
      if (!speaks(worker, trial) && trial != null && !killed) {
        worker.destroyForcibly();
        requireConsent("a confined worker does not start on this system");
        builder.environment().put(ChildProtocol.UNCONFINED_VARIABLE, "1");
        worker = launch(builder);
        boolean _ = speaks(worker, null);
      } else if (UNCONFINED.matcher(reportOf(worker)).find()) {
        requireConsent("this system does not confine it");
      }
      return worker;
    } finally {
      boolean _ = scratch.toFile().delete();
    }
  }

  /** For any thread, at any time. */
  void kill() {
    killed = true;
    Process started = process;
    if (started != null) {
      started.toHandle().destroyForcibly();
    }
  }

  private void requireConsent(String lack) throws IOException {
    try {
      if (!Preferences.volunteer(1).in(profile).unconfined()) {
        throw new IOException(
            lack + "; `quarry limits unconfined=yes` accepts the risk of running jobs so");
      }
    } catch (IOException noConsent) {
      kill();
      throw noConsent;
    }
  }

  /** What a worker that has spoken says of its confinement. It is left to be read. */
  private static String reportOf(Process worker) {
    InputStream in = worker.getInputStream();
    in.mark(Integer.BYTES + MAX_FIRST_BYTES);
    try (Closeable _ = in::reset) {
      return FromWorker.parseFrom(Frames.read(new DataInputStream(in), MAX_FIRST_BYTES))
          .getConfinement();
    } catch (IOException endedOrGarbled) {
      // The pipe's reader finds the same, and ends the worker.
      return "";
    }
  }

  private Process launch(ProcessBuilder builder) throws IOException {
    Process started = ChildJvm.start(builder);
    process = started;
    if (killed) {
      kill();
    }
    return started;
  }

  /** Leaves what it said to be read. */
  private static boolean speaks(Process worker, @Nullable Duration limit) {
    CompletableFuture<Boolean> late = new CompletableFuture<>();
    if (limit != null) {
      var _ =
          late.completeOnTimeout(true, limit.toMillis(), TimeUnit.MILLISECONDS)
              .thenRun(() -> worker.toHandle().destroyForcibly());
    }
    try {
      InputStream in = worker.getInputStream();
      in.mark(1);
      boolean spoke = in.read() >= 0;
      in.reset();
      return late.cancel(false) && spoke;
    } catch (IOException ended) {
      return false;
    }
  }
}
