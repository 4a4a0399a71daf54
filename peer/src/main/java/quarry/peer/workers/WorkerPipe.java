package quarry.peer.workers;

import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.Chunks;
import quarry.peer.disk.PayloadFiles;
import quarry.peer.volunteer.Windows;
import quarry.runtime.worker.ChildProtocol;
import quarry.runtime.worker.Frames;
import quarry.runtime.worker.InstalledRuntime;
import quarry.wire.Blob;
import quarry.wire.FromWorker;
import quarry.wire.Payload;
import quarry.wire.ToWorker;

/** A worker's process and the two threads on its pipes, so that the peer never waits for it. */
final class WorkerPipe {
  /** How a worker ended. One that could not start has the status -1. */
  record Death(int exitStatus, String reason) {}

  private static final int MAX_UNHANDLED_MESSAGES = 64;

  /** A larger message counts as several, or each core could have a huge graph waiting. */
  private static final int PLACE_BYTES = 64 << 10;

  /** A release that raises the newest keeps this at the version of the worker before it. */
  private static final int OLDEST_PIPE = 1;

  /** A slow laptop takes a few seconds. */
  private static final Duration CONFINEMENT_TRIAL = Duration.ofMinutes(2);

  /** A process that the kernel holds, as in a read from a hung disk, may never end. */
  private static final Duration KILLING = Duration.ofSeconds(10);

  private final WorkerCommand command;
  private final ProcessWorkers.Options options;
  private final Executor peerThread;
  private final Consumer<FromWorker> received;
  private final Consumer<Death> died;
  private final Outbox outbox = new Outbox();
  private final PayloadPipe payloads;
  private final Semaphore unhandled = new Semaphore(MAX_UNHANDLED_MESSAGES);
  private final WorkerStart start;
  private final Thread reader;
  private volatile @Nullable Process process;

  /** Both callbacks run on the peer's thread; {@code died} once, and last. */
  WorkerPipe(
      WorkerCommand command,
      ProcessWorkers.Options options,
      Executor peerThread,
      PayloadFiles files,
      Consumer<FromWorker> received,
      Consumer<Death> died) {
    this.command = command;
    this.options = options;
    this.peerThread = peerThread;
    this.received = received;
    this.died = died;
    payloads = new PayloadPipe(files, outbox);
    start =
        new WorkerStart(
            files.folder().resolveSibling(""),
            InstalledRuntime.CURRENT.isConfinementOnTrial() ? CONFINEMENT_TRIAL : null);
    reader = Thread.ofPlatform().name("worker-reader").daemon().unstarted(this::live);
    try {
      reader.start();
    } catch (OutOfMemoryError noThread) {
      tell(failedStart(noThread));
    }
  }

  void send(ToWorker.Builder message) {
    outbox.send(message.build());
  }

  /** Sends the chunk of that code, or says that there is none. */
  void sendChunk(FromWorker.Need need, @Nullable Blob code) {
    Payload chunk =
        code != null && Integer.toUnsignedLong(need.getChunk()) < code.getChunkHashesCount()
            ? Chunks.payload(code, need.getChunk())
            : null;
    outbox.later(() -> payloads.sendChunk(need.getProgram(), chunk));
  }

  /** Runs that on another thread, once all that was sent has left this process. */
  void whenSent(Runnable task) {
    outbox.later(task);
  }

  void kill() {
    start.kill();
    reader.interrupt();
  }

  /** Zero until the worker has spoken, and where the system does not tell. */
  Duration cpuTime() {
    Process worker = process;
    return worker == null ? Duration.ZERO : worker.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  private void live() {
    Death death = new Death(-1, "the worker's pipe could not be served");
    try {
      death = serve(launch());
    } catch (IOException | OutOfMemoryError e) {
      // The error says that no thread could start, as at the user's limit of processes.
      death = failedStart(e);
    } finally {
      start.kill();
      tell(death);
    }
  }

  private static Death failedStart(Throwable cause) {
    return new Death(-1, "the worker process could not start: " + cause.getMessage());
  }

  private void tell(Death death) {
    try {
      peerThread.execute(() -> died.accept(death));
    } catch (RejectedExecutionException peerHasStopped) {
      // Nobody is left to tell.
    }
  }

  private Process launch() throws IOException {
    List<String> words = new ArrayList<>();
    if (options.niceness() > 0 && !Windows.isThisSystem()) {
      words.addAll(List.of("nice", "-n", String.valueOf(options.niceness())));
    }
    ProcessBuilder builder = command.builder(options);
    builder.environment().put(ChildProtocol.PAYLOADS_VARIABLE, payloads.folder().toString());
    words.addAll(builder.command());
    Process started = start.start(builder.command(words));
    if (options.niceness() == ProcessWorkers.Options.LOWEST && Windows.isThisSystem()) {
      Windows.lowerPriority(started);
    }
    return started;
  }

  private Death serve(Process worker) {
    process = worker;
    Thread writer =
        Thread.ofPlatform()
            .name("worker-writer")
            .daemon()
            .start(() -> outbox.drainTo(worker.getOutputStream()));
    try (DataInputStream in = new DataInputStream(worker.getInputStream())) {
      FromWorker message = FromWorker.parseFrom(Frames.read(in));
      int version = message.getPipeVersion();
      if (version < OLDEST_PIPE || version > Frames.PIPE_VERSION) {
        awaitExit(worker.destroyForcibly(), KILLING);
        return new Death(
            -1,
            "the worker speaks version %d of the pipe, which this release does not"
                .formatted(version));
      }
      for (; ; message = FromWorker.parseFrom(Frames.read(in))) {
        outbox.workerHasRead(message.getReadBytes());
        switch (message.getKindCase()) {
          case MADE -> payloads.store(message.getMade(), in);
          case STORE -> payloads.storeAndName(message.getStore(), in);
          case FETCH -> payloads.serve(message.getFetch());
          case REPORT -> {
            FromWorker.Report.Builder report = message.getReport().toBuilder();
            report.setReport(payloads.backed(report.getReport()));
            pass(FromWorker.newBuilder().setReport(report).build());
          }
          default -> pass(message);
        }
      }
    } catch (IOException | InterruptedException | RejectedExecutionException over) {
      writer.interrupt();
      // A process that is exiting gets a moment to give its own status.
      awaitExit(worker, Duration.ofSeconds(1));
      awaitExit(worker.destroyForcibly(), KILLING);
      int status = worker.isAlive() ? -1 : worker.exitValue();
      return new Death(status, explain(status));
    } finally {
      writer.interrupt();
    }
  }

  /** {@link Process#onExit} would need a new thread. */
  private static void awaitExit(Process worker, Duration limit) {
    try {
      worker.waitFor(limit);
    } catch (InterruptedException killed) {
      awaitExit(worker, limit);
    }
  }

  private void pass(FromWorker message) throws InterruptedException {
    int places = Math.min(MAX_UNHANDLED_MESSAGES, 1 + message.getSerializedSize() / PLACE_BYTES);
    unhandled.acquire(places);
    peerThread.execute(() -> {
      unhandled.release(places);
      received.accept(message);
    });
  }

  private String explain(int exitStatus) {
    return switch (exitStatus) {
      case ChildJvm.OUT_OF_MEMORY ->
          "the worker ran out of its " + options.heapMiB() + " MiB of memory";
      case ChildProtocol.STUCK -> "the worker was stopped because a step would not stop";
      default -> "the worker process ended with status " + exitStatus;
    };
  }
}
