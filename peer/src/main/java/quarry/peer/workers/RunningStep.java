package quarry.peer.workers;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.wire.FromWorker;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/**
 * One step that the peer waits for. A run in a worker is a series of them, each begun by the last.
 */
final class RunningStep {
  final Job job;
  StepOrder order;
  Consumer<StepReport> done;
  Workers.InputSupply supply = Workers.InputSupply.NONE;

  /** Null once it is over, and while it waits to be run again. */
  @Nullable WorkerProcess worker;

  long run;

  /** How many workers have died under it. */
  int deaths;

  /** How many have been given it. */
  int starts;

  /** The most that a task of this run may have held, and the latest task that held much. */
  int hungerMiB;

  String hungryTask = "";

  private boolean paused;
  private boolean inTheWay;
  private boolean workerHasPaused;

  RunningStep(Job job, StepOrder order, Consumer<StepReport> done) {
    this.job = job;
    this.order = order;
    this.done = done;
  }

  /** The step that the worker has begun, which takes over this one's run. */
  RunningStep handOver(Task begun) {
    RunningStep next = new RunningStep(job, StepOrder.newBuilder().setTask(begun).build(), _ -> {});
    next.hungerMiB = hungerMiB;
    next.hungryTask = hungryTask;
    Objects.requireNonNull(worker).follow(run, next);
    worker = null;
    return next;
  }

  /**
   * Makes a begun step the one that is ordered, if it can be. A check counts fuel from its start.
   */
  boolean keepFor(Job otherJob, StepOrder otherOrder, Consumer<StepReport> otherDone) {
    boolean same =
        job.id().equals(otherJob.id())
            && order.getTask().equals(otherOrder.getTask())
            && !otherOrder.hasMaxFuel();
    if (same) {
      order = otherOrder;
      done = otherDone;
      Objects.requireNonNull(worker).keep(run, order);
    }
    return same;
  }

  void hurry() {
    if (!order.getEager()) {
      order = order.toBuilder().setEager(true).build();
      if (worker != null) {
        worker.hurry(run);
      }
    }
  }

  /** A worker has been given it. */
  void started() {
    hungerMiB = 0;
    inTheWay = false;
    workerHasPaused = false;
    tellWorker();
  }

  void hungers(FromWorker.Hunger hunger) {
    hungerMiB = Math.max(hungerMiB, hunger.getMib());
    hungryTask = hunger.getTask();
  }

  boolean hasCore() {
    return !workerHasPaused;
  }

  boolean isPaused() {
    return paused;
  }

  void setPaused(boolean pause) {
    paused = pause;
    tellWorker();
  }

  /** While another step waits for its memory, it runs on that one's core. */
  void setInTheWay(boolean blocks) {
    inTheWay = blocks;
    tellWorker();
  }

  private void tellWorker() {
    boolean pause = paused && !inTheWay;
    if (worker != null && pause != workerHasPaused) {
      workerHasPaused = pause;
      worker.setPaused(run, pause);
    }
  }

  /** Its last report has come. */
  void stopFollowing() {
    if (worker != null) {
      worker.unfollow(run);
      worker = null;
    }
  }

  void stop() {
    if (worker != null) {
      worker.cancel(run);
    }
    stopFollowing();
  }
}
