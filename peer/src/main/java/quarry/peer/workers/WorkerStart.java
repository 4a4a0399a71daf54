package quarry.peer.workers;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quarry.peer.keys.PrivateFiles;
import quarry.runtime.worker.ChildProtocol;

/**
 * Starts a worker, and lends it a scratch file on which to test its confinement.
 *
 * <p>Where the confinement is on trial, a worker that ends or hangs before its first word is
 * started once more without it. No job's code has reached it by then, so no job can bring that
 * about.
 */
final class WorkerStart {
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
        builder.environment().put(ChildProtocol.UNCONFINED_VARIABLE, "1");
        worker = launch(builder);
        boolean _ = speaks(worker, null);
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
