package quarry.peer.workers;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;

/**
 * The process in which all ordinary steps of one runtime run. It starts with the first of them.
 * Only {@link #breakdown} may be called from outside the peer's thread.
 */
final class SharedWorker {
  private static final int MAX_RESTART_TICKS = 10;

  private final Supplier<WorkerProcess> launcher;

  /** Processes in a row that died before any job's code could have been the cause. */
  private volatile int failedStarts;

  private volatile String startFailure = "";
  private int restartTicks;
  private @Nullable WorkerProcess process;
  private boolean keptWarm;
  private int idleTicksLeft;

  SharedWorker(Supplier<WorkerProcess> launcher) {
    this.launcher = launcher;
  }

  WorkerProcess process() {
    if (process == null) {
      process = launcher.get();
    }
    return process;
  }

  boolean is(@Nullable WorkerProcess other) {
    return other == process;
  }

  void warm() {
    keptWarm = true;
    process();
  }

  void used() {
    idleTicksLeft = ProcessWorkers.IDLE_TICKS;
  }

  void tick() {
    if (process != null && process.isIdle() && idleTicksLeft > 0 && --idleTicksLeft == 0) {
      process.kill();
      process = keptWarm ? launcher.get() : null;
    } else if (process == null && failedStarts > 0 && --restartTicks <= 0) {
      process();
    }
  }

  int needMiB(Appetites appetites) {
    return process == null ? 0 : process.needMiB(appetites);
  }

  void forget(Job job) {
    if (process != null) {
      process.forget(job);
    }
  }

  void started() {
    failedStarts = 0;
  }

  void died(WorkerProcess dead, WorkerPipe.Death death) {
    process = null;
    if (!dead.hasStarted()) {
      startFailure = death.reason();
      restartTicks = Math.min(failedStarts + 1, MAX_RESTART_TICKS);
      failedStarts = restartTicks;
    }
  }

  /** Why it can run no step at all, or empty. One failure may be a stray signal. */
  String breakdown() {
    return failedStarts > 1 ? startFailure : "";
  }
}
