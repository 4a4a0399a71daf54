package quarry.peer.workers;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.model.Hash;

/**
 * The second worker, for steps that need much memory or are under suspicion, and those that wait
 * for room in it. Whatever they do to it, the steps of other jobs go on. It has one runtime and one
 * researcher at a time, and changes over when it is idle.
 */
final class Annex {
  /** It holds a large heap, so it does not wait long for more work. */
  private static final int IDLE_TICKS = 5;

  /** A change of researcher takes a second or two, which is far more than a short step. */
  static final int TURN_TICKS = 10;

  private final Appetites appetites;
  private final Function<String, WorkerProcess> launcher;
  private final List<RunningStep> waiting = new ArrayList<>();
  private @Nullable WorkerProcess worker;
  private @Nullable Hash lastJob;
  private String runtime = "";
  private @Nullable OwnerId researcher;
  private int idleTicks;
  private int turnTicksLeft;

  Annex(Appetites appetites, Function<String, WorkerProcess> launcher) {
    this.appetites = appetites;
    this.launcher = launcher;
  }

  /**
   * Its heap is whole from the start, which spares a dozen full collections, and nearly all of it
   * is for what lasts. As it comes, the collector would keep a third from a task.
   */
  static ProcessWorkers.Options options(ProcessWorkers.Options shared) {
    List<String> flags = new ArrayList<>(shared.jvmFlags());
    flags.add("-Xms" + shared.heapMiB() + "m");
    flags.add("-Xmn" + Math.max(5, shared.heapMiB() / 32) + "m");
    return new ProcessWorkers.Options(shared.heapMiB(), flags, shared.niceness());
  }

  boolean is(WorkerProcess process) {
    return process == worker;
  }

  boolean hasRoom(Job job) {
    return firstAwake() == null && fits(job);
  }

  boolean isTurnOf(Job job) {
    return turnTicksLeft > 0 && worker != null && serves(job);
  }

  /** Whom it serves, if it has a worker. */
  Optional<OwnerId> researcher() {
    return Optional.ofNullable(worker == null ? null : researcher);
  }

  boolean isAnothers(Job job) {
    return worker != null && !worker.isIdle() && !job.owner().equals(researcher);
  }

  int freeMib() {
    return appetites.freeMiB(worker == null ? 0 : worker.needMiB(appetites));
  }

  void add(RunningStep step) {
    waiting.add(step);
  }

  void remove(RunningStep step) {
    waiting.remove(step);
  }

  /** Takes out the waiting steps, whose jobs may have turned out to be small. */
  List<RunningStep> takeWaiting() {
    List<RunningStep> steps = List.copyOf(waiting);
    waiting.clear();
    return steps;
  }

  /** Starts all that fits. A paused step keeps its memory, so it goes on while another waits. */
  void advance() {
    RunningStep next = firstAwake();
    for (; next != null && fits(next.job); next = firstAwake()) {
      waiting.remove(next);
      start(next);
    }
    if (worker != null) {
      // Each that waits lends its core to one.
      long cores = waiting.stream().filter(step -> !step.isPaused()).count();
      for (RunningStep step : worker.steps()) {
        step.setInTheWay(step.isPaused() && cores-- > 0);
      }
    }
  }

  void tick() {
    turnTicksLeft -= turnTicksLeft > 0 && (worker == null || worker.hasStarted()) ? 1 : 0;
    idleTicks = worker != null && worker.isIdle() ? idleTicks + 1 : 0;
    if (idleTicks >= IDLE_TICKS) {
      close();
    }
  }

  /** The next step gets a new process. */
  void close() {
    if (worker != null) {
      worker.kill();
      worker = null;
    }
  }

  /** Jobs take turns, so one that was suspected wrongly is soon out again. */
  private @Nullable RunningStep firstAwake() {
    return waiting.stream()
        .filter(step -> !step.isPaused())
        .min(
            Comparator.<RunningStep, Boolean>comparing(step -> !isTurnOf(step.job))
                .thenComparing(step -> step.job.id().equals(lastJob)))
        .orElse(null);
  }

  private boolean fits(Job job) {
    return worker == null
        || worker.isIdle()
        || (serves(job) && appetites.fits(job, worker.needMiB(appetites)));
  }

  private boolean serves(Job job) {
    return job.runtime().equals(runtime) && job.owner().equals(researcher);
  }

  private void start(RunningStep step) {
    // A trial measures the heap, which another job would have left large.
    boolean needsFreshHeap = appetites.isOnTrial(step.job) && !step.job.id().equals(lastJob);
    if (needsFreshHeap || !serves(step.job)) {
      close();
    }
    if (worker == null) {
      turnTicksLeft = serves(step.job) ? turnTicksLeft : TURN_TICKS;
      runtime = step.job.runtime();
      researcher = step.job.owner();
      worker = launcher.apply(runtime);
    }
    lastJob = step.job.id();
    worker.start(step);
  }
}
