package quarry.core.cores;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.TimedStep;
import quarry.core.kernel.Timings;
import quarry.core.kernel.Workers;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * Runs a very long step once, however often it is ordered. Such a step nearly always has a backup,
 * and whichever run loses can be the other's check. So a host's step that is cancelled is only
 * paused for a while, and one that has ended is remembered.
 */
public final class LongSteps extends ForwardingWorkers {
  /** Time for the winner to ask for its check. */
  private static final long PAUSED_MS = 20_000;

  /** A run that is far slower than the check's fuel explains may be hung, and is not waited for. */
  private static final long LEAST_FUEL_PER_MS = 20_000;

  private static final int MAX_UNWANTED = 4;
  private static final int MAX_REPORT_BYTES = 1 << 20;

  private final Workers workers;
  private final Clock clock;
  private final List<Run> runs = new ArrayList<>();

  public LongSteps(Workers workers, Clock clock) {
    super(workers);
    this.workers = workers;
    this.clock = clock;
  }

  @Override
  public long longRunMs(long task) {
    return runs.stream()
        .filter(it -> it.isLong() && it.job.taskId(it.order.getTask()).a() == task)
        .mapToLong(it -> it.report == null ? it.ranMs() : Integer.MAX_VALUE)
        .max()
        .orElse(0);
  }

  @Override
  public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
    for (Run run : runs) {
      if (run.mayServe(job, order)) {
        return run.add(order, done);
      }
    }
    // Its data would not stay here for it, and its memory may be needed.
    if (order.hasMaxFuel()
        || order.getTask().getPayloadsCount() > 0
        || job.inputBytes() > 0
        || workers.takesRoom(job)) {
      return workers.run(job, order, done);
    }
    Run run = new Run(job, order);
    runs.add(run);
    return run.add(order, done);
  }

  /** A host's step in a worker. */
  private final class Run {
    final Job job;
    final StepOrder order;
    final Step step;
    final List<Use> uses = new ArrayList<>(1);
    @Nullable StepReport report;
    Clock.Timer expiry = () -> {};
    boolean isPaused;
    long resumedMs = clock.nowMs();
    long ranBeforeMs;

    Run(Job job, StepOrder order) {
      this.job = job;
      this.order = order;
      step = workers.run(job, order, this::ended);
    }

    long ranMs() {
      return ranBeforeMs + (isPaused ? 0 : clock.nowMs() - resumedMs);
    }

    boolean isLong() {
      return ranMs() >= Timings.VERY_LONG_STEP_MS;
    }

    /** A host that orders a step again has cause to doubt its result. */
    boolean mayServe(Job its, StepOrder other) {
      return isLong()
          && its.id().equals(job.id())
          && other.getTask().equals(order.getTask())
          && (other.hasMaxFuel()
              ? other.getMaxFuel() >= LEAST_FUEL_PER_MS * ranMs()
              : uses.isEmpty())
          && (report == null || (other.hasMaxFuel() && answers(report, other)));
    }

    Step add(StepOrder other, Consumer<StepReport> done) {
      StepReport known = report;
      if (known != null) {
        return new TimedStep(clock.after(0, () -> done.accept(known)));
      }
      expiry.cancel();
      Use use = new Use(this, other, done);
      uses.add(use);
      review();
      return use;
    }

    void remove(Use use) {
      if (!uses.remove(use)) {
        return;
      } else if (uses.isEmpty() && report == null) {
        keepFor(PAUSED_MS);
      }
      if (runs.contains(this)) {
        review();
      }
    }

    void review() {
      boolean pause = uses.stream().allMatch(use -> use.isPaused);
      if (pause != isPaused && report == null) {
        ranBeforeMs = ranMs();
        resumedMs = clock.nowMs();
        isPaused = pause;
        step.setPaused(pause);
      }
    }

    void ended(StepReport its) {
      ranBeforeMs = ranMs();
      isPaused = true;
      report = its;
      expiry.cancel();
      if (its.hasOutcome()
          && its.getOutcome().getPayloadsCount() == 0
          && its.getSerializedSize() <= MAX_REPORT_BYTES) {
        // By then a backup has ended too, and wants its own check.
        keepFor(2 * ranMs());
      } else {
        drop();
      }
      // Each may cancel the next.
      while (!uses.isEmpty()) {
        uses.removeFirst().deliver(its);
      }
    }

    void keepFor(long ms) {
      if (isLong() && runs.stream().filter(it -> it.uses.isEmpty()).count() <= MAX_UNWANTED) {
        expiry = clock.after(ms, this::drop);
      } else {
        drop();
      }
    }

    void drop() {
      if (runs.remove(this) && report == null) {
        step.cancel();
      }
    }
  }

  /** Whether the order, run by itself, would give this report. */
  private static boolean answers(StepReport report, StepOrder order) {
    return report.hasOutcome()
        && report.getCut().equals(order.getCut())
        && report.getAdvice().equals(order.getAdvice())
        && report.getFuel() <= order.getMaxFuel();
  }

  /** One order's share in a run. A check that the run turns out not to answer gets its own. */
  private final class Use implements Step {
    final Run run;
    final StepOrder order;
    final Consumer<StepReport> done;
    @Nullable Step own;
    boolean isPaused;

    Use(Run run, StepOrder order, Consumer<StepReport> done) {
      this.run = run;
      this.order = order;
      this.done = done;
    }

    void deliver(StepReport report) {
      if (!order.hasMaxFuel() || answers(report, order)) {
        done.accept(report);
        return;
      }
      own = workers.run(run.job, order, done);
      if (isPaused) {
        own.setPaused(true);
      }
    }

    @Override
    public void setPaused(boolean paused) {
      isPaused = paused;
      if (own != null) {
        own.setPaused(paused);
      } else {
        run.review();
      }
    }

    @Override
    public void hurry() {
      if (!order.hasMaxFuel()) {
        run.step.hurry();
      }
    }

    @Override
    public void cancel() {
      if (own != null) {
        own.cancel();
      } else {
        run.remove(this);
      }
    }
  }
}
