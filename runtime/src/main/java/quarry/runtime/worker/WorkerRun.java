package quarry.runtime.worker;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.Shelf;
import quarry.runtime.engine.Host;
import quarry.runtime.engine.Limits;
import quarry.runtime.engine.StepRunner;
import quarry.runtime.sandbox.Refusal;
import quarry.runtime.sandbox.StepStopped;
import quarry.runtime.search.Memory;
import quarry.wire.Failure;
import quarry.wire.FromWorker;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.ToWorker;

/** A step on its thread, and then the step of each task that it has begun. */
final class WorkerRun implements Host {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Executor SOON =
      CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS, Runnable::run);

  /** CPU time, not wall time: a worker at low priority may wait long for a core. */
  private static final long STUCK_AFTER_CPU_NANOS = 1_000_000_000L;

  private static final long MEMORY_GAP_NANOS = 500_000;

  final PipedDepot depot;

  private final ToWorker.Run first;
  private final PipedProgram program;
  private final PeerPipe peer;
  private final MemoryGauge memory;
  private final Collection<WorkerRun> all;
  private final long threadId = Thread.currentThread().threadId();

  private volatile boolean paused;
  private volatile boolean hurried;
  private long waitedNanos;
  private long gaugedNanos = System.nanoTime();

  /** The thread's CPU time when its step began. */
  private volatile long beganCpuNanos = cpuNanos();

  private volatile boolean cancelled;
  private @Nullable StepOrder begunOrder;
  private @Nullable StepRunner runner;

  /** Make it on the thread that will run it. {@code all} is a view of the worker's runs. */
  WorkerRun(
      ToWorker.Run first,
      PipedProgram program,
      PeerPipe peer,
      Shelf shelf,
      MemoryGauge memory,
      Collection<WorkerRun> all) {
    this.all = all;
    this.first = first;
    this.program = program;
    this.peer = peer;
    this.memory = memory;
    depot = new PipedDepot(first.getRun(), peer, shelf);
  }

  /** Loads the native libraries behind its gauges, while the process still may. */
  static void prepare() {
    new MemoryGauge(_ -> {}).news(0);
    THREADS.getCurrentThreadCpuTime();
  }

  void run(Memory found) {
    try {
      StepRunner started =
          new StepRunner(program.get().with(found), Limits.STANDARD, this, depot, printed -> {});
      if (begin(started)) {
        send(started.run(first.getOrder()));
      }
    } catch (Refusal refusal) {
      Failure.Builder failure =
          Failure.newBuilder().setKind("refused").setMessage(String.valueOf(refusal.getMessage()));
      send(StepReport.newBuilder().setOutcome(Outcome.newBuilder().setFailure(failure)).build());
    } catch (StepStopped stopped) {
      // Its data is missing, or else the peer has cancelled it and ignores this.
      send(StepReport.newBuilder().setTrouble(String.valueOf(stopped.getMessage())).build());
      end();
      memory.abandon();
    } catch (IOException | InterruptedException | StackOverflowError e) {
      send(StepReport.newBuilder().setTrouble(e.toString()).build());
    } finally {
      end();
    }
  }

  @Override
  public long nanos() {
    if (paused) {
      await(() -> !paused);
    }
    long nowNanos = System.nanoTime();
    if (nowNanos - gaugedNanos >= MEMORY_GAP_NANOS) {
      gaugedNanos = nowNanos;
      tellHunger(Objects.requireNonNull(runner));
    }
    return nowNanos - waitedNanos;
  }

  private void tellHunger(StepRunner running) {
    FromWorker.Hunger.Builder hunger = memory.news(running.callNumber());
    if (hunger != null) {
      hunger.setRun(first.getRun()).setTask(running.taskName());
      peer.send(FromWorker.newBuilder().setHunger(hunger));
    }
  }

  @Override
  public long cpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  @Override
  public boolean isHurried() {
    return hurried;
  }

  @Override
  public void begun(StepReport report) {
    synchronized (this) {
      begunOrder = null;
    }
    beganCpuNanos = cpuNanos();
    send(report);
  }

  @Override
  public synchronized StepOrder begunOrder() {
    await(() -> begunOrder != null);
    return Objects.requireNonNull(begunOrder);
  }

  synchronized void keep(StepOrder order) {
    begunOrder = order;
    hurried = false;
    setPaused(false);
  }

  void hurry() {
    hurried = true;
  }

  synchronized void setPaused(boolean pause) {
    paused = pause;
    notifyAll();
  }

  synchronized void cancel() {
    cancelled = true;
    notifyAll();
    if (runner != null) {
      runner.cancel();
      watch(THREADS.getThreadCpuTime(threadId));
    }
  }

  private synchronized void await(BooleanSupplier condition) {
    long fromNanos = System.nanoTime();
    try {
      while (!cancelled && !condition.getAsBoolean()) {
        wait();
      }
    } catch (InterruptedException e) {
      cancelled = true;
    }
    if (cancelled) {
      throw new StepStopped(StepStopped.Reason.CANCELLED, "the step was cancelled");
    }
    waitedNanos += System.nanoTime() - fromNanos;
  }

  /**
   * One long library call never looks at the meter, and only ending the process stops it. That
   * waits while the other steps would lose more than the call has wasted.
   */
  private synchronized void watch(long cpuNanosAtCancel) {
    if (runner == null) {
      return;
    }
    long wastedNanos = THREADS.getThreadCpuTime(threadId) - cpuNanosAtCancel;
    if (wastedNanos > STUCK_AFTER_CPU_NANOS
        && wastedNanos > all.stream().mapToLong(WorkerRun::atStakeNanos).sum()) {
      Runtime.getRuntime().halt(Worker.STUCK);
    }
    SOON.execute(() -> watch(cpuNanosAtCancel));
  }

  private long atStakeNanos() {
    return cancelled ? 0 : THREADS.getThreadCpuTime(threadId) - beganCpuNanos;
  }

  private synchronized boolean begin(StepRunner started) {
    runner = started;
    return !cancelled;
  }

  private synchronized void end() {
    runner = null;
  }

  private void send(StepReport report) {
    peer.send(
        FromWorker.newBuilder()
            .setReport(FromWorker.Report.newBuilder().setRun(first.getRun()).setReport(report)));
  }
}
