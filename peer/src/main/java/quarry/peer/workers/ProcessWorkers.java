package quarry.peer.workers;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.runtime.engine.Program;
import quarry.wire.Graph;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/**
 * Runs a peer's steps in one worker process, which starts with the first of them.
 *
 * <p>When the worker dies, nothing says which of its steps was to blame. Each of them is run again
 * alone, in a process of its own, and only one that kills that too reports trouble. New steps go to
 * a fresh shared worker meanwhile.
 *
 * <p>Only {@link #warm}, {@link #tick}, {@link #confinement}, {@link #breakdown}, {@link
 * #busyCores} and {@link #close} may be called from outside the peer's thread.
 */
public final class ProcessWorkers implements Workers, AutoCloseable {
  /** The cap on the worker's heap, which all of its steps share, and more flags for its JVM. */
  public record Options(int heapMiB, List<String> jvmFlags) {
    public static final Options DEFAULT = new Options(2048, List.of());
  }

  static final int IDLE_TICKS = 300;
  private static final int MAX_RESTART_TICKS = 10;

  private final Executor peerThread;
  private final Function<ByteString, @Nullable ByteString> chunks;
  private final Options options;
  private final Set<WorkerProcess> alive = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;
  private volatile String confinement = "";

  /** Shared workers in a row that died before any job's code could have been the cause. */
  private volatile int failedStarts;

  private volatile String startFailure = "";
  private int restartTicks;
  private @Nullable WorkerProcess shared;
  private boolean keptWarm;
  private int idleTicksLeft;
  private @Nullable WorkerProcess solitary;
  private final ArrayDeque<RunningStep> suspects = new ArrayDeque<>();

  /** While a report's callback runs, the step that the worker has begun. */
  private @Nullable RunningStep begun;

  /**
   * {@code chunks} reads a blob's chunk by its hash, or gives null. It runs on the peer's thread.
   */
  public ProcessWorkers(
      Executor peerThread, Function<ByteString, @Nullable ByteString> chunks, Options options) {
    this.peerThread = peerThread;
    this.chunks = chunks;
    this.options = options;
  }

  /** Starts the worker now, so that the first step does not wait for a JVM. */
  public void warm() {
    peerThread.execute(() -> {
      keptWarm = true;
      shared();
    });
  }

  /**
   * Call it each second. A worker that has run steps ends after five idle minutes, since nothing
   * else gives back all that its jobs loaded and compiled.
   */
  public void tick() {
    peerThread.execute(() -> {
      if (shared != null && shared.isIdle() && idleTicksLeft > 0 && --idleTicksLeft == 0) {
        shared.kill();
        shared = keptWarm ? launch() : null;
      } else if (shared == null && failedStarts > 0 && --restartTicks <= 0) {
        shared = launch();
      }
    });
  }

  /** What the latest worker said of how the operating system confines it; empty before any. */
  public String confinement() {
    return confinement;
  }

  /** Why this machine can run no step at all, or empty. One failure may be a stray signal. */
  public String breakdown() {
    return failedStarts > 1 ? startFailure : "";
  }

  /** How many cores the workers say that they kept busy in the last second. */
  public double busyCores() {
    return alive.stream().mapToDouble(WorkerProcess::busyCores).sum();
  }

  @Override
  public boolean canRun(Job job) {
    return job.body().getRuntimeVersion() == Program.RUNTIME_VERSION
        && Integer.toUnsignedLong(job.body().getMemoryMib()) <= options.heapMiB();
  }

  @Override
  public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
    idleTicksLeft = IDLE_TICKS;
    RunningStep step = begun;
    if (step != null && step.keepFor(job, order, done)) {
      begun = null;
    } else {
      step = new RunningStep(job, order, done);
      shared().start(step);
    }
    RunningStep started = step;
    return new Step() {
      @Override
      public void setPaused(boolean paused) {
        started.setPaused(paused);
      }

      @Override
      public void hurry() {
        started.hurry();
      }

      @Override
      public void cancel() {
        ProcessWorkers.this.cancel(started);
      }
    };
  }

  @Override
  public void forget(Job job) {
    if (shared != null) {
      shared.forget(job);
    }
  }

  @Override
  public void close() {
    closed = true;
    alive.forEach(WorkerProcess::kill);
  }

  private WorkerProcess shared() {
    if (shared == null) {
      shared = launch();
    }
    return shared;
  }

  private WorkerProcess launch() {
    WorkerProcess worker =
        new WorkerProcess(options, peerThread, chunks, this::report, this::started, this::died);
    alive.add(worker);
    if (closed) {
      worker.kill();
    }
    return worker;
  }

  private void started(String confinement) {
    this.confinement = confinement;
    failedStarts = 0;
  }

  private void cancel(RunningStep step) {
    suspects.remove(step);
    step.stop();
    nextSuspect();
  }

  private void report(RunningStep step, StepReport report) {
    if (closed) {
      return;
    }
    if (report.hasBegun()) {
      begun = step.handOver(begunTask(report));
    }
    step.stopFollowing();
    try {
      step.done.accept(report);
    } finally {
      if (begun != null) {
        begun.stop();
        begun = null;
      }
      nextSuspect();
    }
  }

  /** The task as the join will start it. A begun waiting task's input is always resolved. */
  private static Task begunTask(StepReport report) {
    Graph graph = report.getGraph();
    Vertex vertex = graph.getVertices(report.getBegun());
    if (vertex.getInputsCount() == 0) {
      return vertex.getTask();
    }
    ByteString input = graph.getVertices(vertex.getInputs(0)).getOutcome().getValue();
    return vertex.getTask().toBuilder().setInput(input).build();
  }

  private void died(WorkerProcess worker, String reason) {
    alive.remove(worker);
    List<RunningStep> steps = worker.takeSteps();
    if (closed) {
      return;
    }
    if (worker == shared) {
      shared = null;
      suspects.addAll(steps);
      if (!worker.hasStarted()) {
        startFailure = reason;
        restartTicks = Math.min(failedStarts + 1, MAX_RESTART_TICKS);
        failedStarts = restartTicks;
      }
    } else if (worker == solitary) {
      solitary = null;
      steps.forEach(step -> step.done.accept(StepReport.newBuilder().setTrouble(reason).build()));
    }
    nextSuspect();
  }

  private void nextSuspect() {
    if (solitary != null && solitary.isIdle()) {
      solitary.kill();
      solitary = null;
    }
    if (solitary == null && !suspects.isEmpty()) {
      solitary = launch();
      solitary.start(suspects.remove());
    }
  }
}
