package quarry.runtime.worker;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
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

  private final OutputStream out = new FileOutputStream(FileDescriptor.out);
  private final Map<Long, PipedProgram> programs = new HashMap<>();
  private final Map<Long, WorkerRun> runs = new ConcurrentHashMap<>();
  private final Executor threads =
      Executors.newCachedThreadPool(body -> new StepThread(body, "step"));

  private Worker() {}

  public static void main(String[] args) {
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
    worker.send(FromWorker.newBuilder().setConfinement(Confinement.apply()).build());
    CpuGauge.report(cores -> worker.send(FromWorker.newBuilder().setBusyCores(cores).build()));
    worker.threads.execute(WarmUp::run);
    worker.serve();
  }

  private void serve() {
    InputStream pipe =
        new FileInputStream(FileDescriptor.in) {
          // The buffer asks this during a long read, and a confined process may not find out.
          @Override
          public int available() {
            return 0;
          }
        };
    DataInputStream in = new DataInputStream(new BufferedInputStream(pipe));
    try {
      while (true) {
        receive(ToWorker.parseFrom(Frames.read(in)));
      }
    } catch (EOFException peerIsGone) {
      Runtime.getRuntime().halt(0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void receive(ToWorker message) {
    switch (message.getKindCase()) {
      case DEFINE ->
          programs.put(
              message.getDefine().getProgram(), new PipedProgram(message.getDefine(), this::send));
      case RUN -> start(message.getRun());
      case CHUNK ->
          Optional.ofNullable(programs.get(message.getChunk().getProgram()))
              .ifPresent(program -> program.deliver(message.getChunk().getData()));
      case PAUSE_RUN -> run(message.getPauseRun()).ifPresent(run -> run.setPaused(true));
      case RESUME_RUN -> run(message.getResumeRun()).ifPresent(run -> run.setPaused(false));
      case CANCEL_RUN -> run(message.getCancelRun()).ifPresent(WorkerRun::cancel);
      case DROP_PROGRAM -> Objects.requireNonNull(programs.remove(message.getDropProgram())).drop();
      case KIND_NOT_SET -> throw new IllegalStateException("the peer sent an empty message");
    }
  }

  private Optional<WorkerRun> run(long id) {
    return Optional.ofNullable(runs.get(id));
  }

  private void start(ToWorker.Run order) {
    PipedProgram program = Objects.requireNonNull(programs.get(order.getProgram()));
    WorkerRun run = new WorkerRun(order, program, this::send);
    runs.put(order.getRun(), run);
    threads.execute(() -> {
      run.run();
      runs.remove(order.getRun());
    });
  }

  private void send(FromWorker message) {
    try {
      byte[] frame = Frames.of(message);
      synchronized (out) {
        out.write(frame);
      }
    } catch (IOException peerIsGone) {
      Runtime.getRuntime().halt(0);
    }
  }
}
