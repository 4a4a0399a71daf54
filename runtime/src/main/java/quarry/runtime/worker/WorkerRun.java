package quarry.runtime.worker;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.runtime.engine.Limits;
import quarry.runtime.engine.StepRunner;
import quarry.runtime.engine.Walk;
import quarry.runtime.sandbox.Refusal;
import quarry.runtime.sandbox.StepStopped;
import quarry.wire.Failure;
import quarry.wire.FromWorker;
import quarry.wire.Outcome;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.ToWorker;

/**
 * A step on its thread, and the steps of its subtree that follow it. It goes on in the order that
 * the peer most often chooses, without waiting to hear, so the usual case costs no idle time.
 */
final class WorkerRun implements StepRunner.Host {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Executor SOON =
      CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS, Runnable::run);

  /** CPU time, not wall time: a worker at low priority may wait long for a core. */
  private static final long STUCK_AFTER_CPU_NANOS = 1_000_000_000L;

  /** Past this a run forgets the way back up, which the peer knows too. */
  private static final long MAX_WALK_BYTES = 1 << 20;

  private final ToWorker.Run order;
  private final PipedProgram program;
  private final Reporter reporter;
  private final Queue<Task> later;

  private Walk walk = new Walk();
  private long maxFuel;
  private volatile boolean paused;
  private long cpuNanosAtLastReport;

  private boolean cancelled;
  private @Nullable StepRunner runner;
  private long threadId;
  private @Nullable Thread thread;

  WorkerRun(ToWorker.Run order, PipedProgram program, Consumer<FromWorker> peer) {
    this.order = order;
    this.program = program;
    reporter = new Reporter(order.getRun(), peer);
    later = new ArrayDeque<>(order.getLaterList());
    maxFuel = order.getMaxFuel();
  }

  /** Loads the native library behind the CPU clock, while the process still may. */
  static void prepare() {
    THREADS.getCurrentThreadCpuTime();
  }

  void run() {
    try {
      StepRunner started = new StepRunner(program.get(), Limits.STANDARD, this, printed -> {});
      if (begin(started)) {
        cpuNanosAtLastReport = THREADS.getCurrentThreadCpuTime();
        for (Task task = order.getTask(); task != null; ) {
          task = stepped(started.run(task));
        }
      }
    } catch (Refusal refusal) {
      Failure.Builder failure =
          Failure.newBuilder().setKind("refused").setMessage(String.valueOf(refusal.getMessage()));
      send(StepReport.newBuilder().setOutcome(Outcome.newBuilder().setFailure(failure)));
    } catch (StepStopped stopped) {
      // The peer has forgotten a step that it cancelled, and ignores this.
      send(StepReport.newBuilder().setTrouble(String.valueOf(stopped.getMessage())));
    } catch (IOException | InterruptedException | StackOverflowError e) {
      send(StepReport.newBuilder().setTrouble(e.toString()));
    } finally {
      end();
    }
  }

  @Override
  public void cut(StepReport report) {
    walk.take(report);
    walk.carryOn(report.getBegun());
    forgetIfLarge();
    reporter.add(account(report), walk.openGraphs());
  }

  @Override
  public long maxFuel() {
    return maxFuel;
  }

  @Override
  public void running(long usedFuel) {
    reporter.running(usedFuel);
    while (paused) {
      reporter.flush();
      LockSupport.park();
    }
  }

  synchronized void setPaused(boolean pause) {
    paused = pause;
    LockSupport.unpark(thread);
  }

  /** Reports a step that began no other, and gives the next task. */
  private @Nullable Task stepped(StepReport report) {
    FromWorker.Report.Builder message = account(report);
    Task next = null;
    if (!report.getOutOfFuel()) {
      walk.take(report);
      forgetIfLarge();
      next = next();
    }
    if (next == null) {
      reporter.add(message, 0);
    } else if (Walk.checks(next)) {
      reporter.addBeforeCheck(message.setNext(next), walk.openGraphs());
    } else {
      reporter.add(message.setNext(next), walk.openGraphs());
    }
    return next;
  }

  private @Nullable Task next() {
    Task next = walk.next();
    if (next == null) {
      walk = new Walk();
      return later.poll();
    }
    // Only a checker sets a bound, and it tries the host's witness before it solves anything.
    return maxFuel != Long.MAX_VALUE && Walk.solves(next) ? null : next;
  }

  /** A bound on fuel is for the whole subtree, as a checker's is. */
  private FromWorker.Report.Builder account(StepReport report) {
    long cpuNanos = THREADS.getCurrentThreadCpuTime();
    long cpuMicros = (cpuNanos - cpuNanosAtLastReport) / 1000;
    cpuNanosAtLastReport = cpuNanos;
    maxFuel -= maxFuel == Long.MAX_VALUE ? 0 : report.getFuel();
    return FromWorker.Report.newBuilder()
        .setReport(report.toBuilder().setCpuMicros(cpuMicros))
        .setNextMaxFuel(maxFuel);
  }

  private void forgetIfLarge() {
    if (walk.heldBytes() > MAX_WALK_BYTES) {
      walk = new Walk();
    }
  }

  synchronized void cancel() {
    cancelled = true;
    setPaused(false);
    if (runner != null) {
      runner.cancel();
      watch(THREADS.getThreadCpuTime(threadId));
    }
  }

  /** One long library call never looks at the meter, and only ending the process stops it. */
  private synchronized void watch(long cpuNanosAtCancel) {
    if (runner == null) {
      return;
    }
    if (THREADS.getThreadCpuTime(threadId) - cpuNanosAtCancel > STUCK_AFTER_CPU_NANOS) {
      Runtime.getRuntime().halt(Worker.STUCK);
    }
    SOON.execute(() -> watch(cpuNanosAtCancel));
  }

  private synchronized boolean begin(StepRunner started) {
    runner = started;
    thread = Thread.currentThread();
    threadId = thread.threadId();
    return !cancelled;
  }

  private synchronized void end() {
    runner = null;
  }

  private void send(StepReport.Builder report) {
    reporter.add(FromWorker.Report.newBuilder().setReport(report), 0);
  }
}
