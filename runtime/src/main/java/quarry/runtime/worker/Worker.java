package quarry.runtime.worker;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import quarry.runtime.confine.Confinement;
import quarry.runtime.sandbox.StepThread;
import quarry.wire.FromWorker;
import quarry.wire.ToWorker;

/**
 * The process in which a peer runs job code, with a thread for each step. All that it knows comes
 * through standard input, and it ends when that closes. When anything goes wrong with the process
 * itself it just exits: the peer starts another, and finds out which step was to blame.
 */
public final class Worker {
  /** The exit status after a cancelled step would not stop. */
  public static final int STUCK = 4;

  private final DataInputStream in =
      new DataInputStream(
          new BufferedInputStream(
              new FileInputStream(FileDescriptor.in) {
                // The buffer asks this during a long read, and a confined process may not find out.
                @Override
                public int available() {
                  return 0;
                }
              }));
  private final OutputStream out = new FileOutputStream(FileDescriptor.out);
  private final Map<Long, PipedProgram> programs = new HashMap<>();
  private final Map<Long, WorkerRun> runs = new ConcurrentHashMap<>();
  private final Executor threads =
      Executors.newCachedThreadPool(body -> new StepThread(body, "step"));
  private final AtomicLong readBytes = new AtomicLong();

  private Worker() {}

  public static void main(String[] args) throws InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
      try {
        System.err.println("worker: " + error);
      } finally {
        Runtime.getRuntime().halt(1);
      }
    });
    System.setOut(System.err);
    WorkerRun.prepare();
    HeapTrimmer.start();
    Worker worker = new Worker();
    worker.send(FromWorker.newBuilder().setConfinement(Confinement.apply()));
    CpuGauge.report(cores -> worker.send(FromWorker.newBuilder().setBusyCores(cores)));
    worker.threads.execute(WarmUp::run);
    worker.threads.execute(worker::serve);
    Thread.currentThread().join();
  }

  /** The thread that reads an order runs it, so that no step waits for another to wake. */
  private void serve() {
    ToWorker message = read();
    for (; !message.hasRun(); message = read()) {
      receive(message);
    }
    ToWorker.Run order = message.getRun();
    PipedProgram program = Objects.requireNonNull(programs.get(order.getProgram()));
    WorkerRun run = new WorkerRun(order, program, this::send);
    runs.put(order.getRun(), run);
    threads.execute(this::serve);
    run.run();
    runs.remove(order.getRun());
  }

  private ToWorker read() {
    try {
      byte[] frame = Frames.read(in);
      readBytes.addAndGet(Integer.BYTES + frame.length);
      return ToWorker.parseFrom(frame);
    } catch (IOException e) {
      if (e instanceof EOFException) {
        Runtime.getRuntime().halt(0);
      }
      throw new UncheckedIOException(e);
    }
  }

  private void receive(ToWorker message) {
    switch (message.getKindCase()) {
      case DEFINE ->
          programs.put(
              message.getDefine().getProgram(), new PipedProgram(message.getDefine(), this::send));
      case KEEP ->
          run(message.getKeep().getRun()).ifPresent(run -> run.keep(message.getKeep().getOrder()));
      case HURRY_RUN -> run(message.getHurryRun()).ifPresent(WorkerRun::hurry);
      case CHUNK ->
          Optional.ofNullable(programs.get(message.getChunk().getProgram()))
              .ifPresent(program -> program.deliver(message.getChunk().getData()));
      case PAUSE_RUN -> run(message.getPauseRun()).ifPresent(run -> run.setPaused(true));
      case RESUME_RUN -> run(message.getResumeRun()).ifPresent(run -> run.setPaused(false));
      case CANCEL_RUN -> run(message.getCancelRun()).ifPresent(WorkerRun::cancel);
      case DROP_PROGRAM -> Objects.requireNonNull(programs.remove(message.getDropProgram())).drop();
      default -> throw new IllegalStateException("the peer sent " + message.getKindCase());
    }
  }

  private Optional<WorkerRun> run(long id) {
    return Optional.ofNullable(runs.get(id));
  }

  private void send(FromWorker.Builder message) {
    try {
      byte[] frame = Frames.of(message.setReadBytes(readBytes.get()).build());
      synchronized (out) {
        out.write(frame);
      }
    } catch (IOException peerIsGone) {
      Runtime.getRuntime().halt(0);
    }
  }
}
