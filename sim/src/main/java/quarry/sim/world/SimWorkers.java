package quarry.sim.world;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.wire.StepReport;
import quarry.wire.Task;

/**
 * A process's cores. A step takes its fuel over the machine's speed, while the machine is awake.
 */
final class SimWorkers implements Workers {
  /** The trip to the worker process and back. */
  private static final long STEP_OVERHEAD_US = 150;

  private final SimProcess process;
  private final Machine machine;
  private final List<Run> runs = new ArrayList<>();

  long started;

  /** During a report's callback, the task that the worker has begun. */
  private @Nullable Task begun;

  SimWorkers(SimProcess process) {
    this.process = process;
    this.machine = process.machine;
  }

  @Override
  public boolean supports(int runtimeVersion) {
    return true;
  }

  @Override
  public Step run(Job job, Task task, long maxFuel, Consumer<StepReport> done) {
    StepReport report = machine.world().engine().step(job, task);
    if (report.getFuel() > maxFuel) {
      report = StepReport.newBuilder().setOutOfFuel(true).setFuel(maxFuel).build();
    }
    long fuel = report.getFuel() + (report.hasBegun() ? Engine.BEGUN_FUEL : 0);
    if (begun != null && begun.getBody().equals(task.getBody())) {
      fuel = Math.max(0, fuel - Engine.BEGUN_FUEL);
      begun = null;
    }
    Run run = new Run(job, task, report, fuel, done);
    runs.add(run);
    started++;
    machine.lane.schedule(run, machine.lane.nowUs + run.remainingUs());
    return run;
  }

  @Override
  public void forget(Job job) {}

  int running() {
    return runs.size();
  }

  void stop() {
    List.copyOf(runs).forEach(Run::cancel);
  }

  private final class Run extends ProcessEvent implements Step {
    private final Job job;
    private final Task task;
    private final StepReport report;
    private final long fuel;
    private final Consumer<StepReport> done;
    private final long cpuUs;
    private long endAwakeUs;
    private long leftWhenPausedUs;
    private boolean paused;

    /** Its time came while it was paused, so it is no longer in the queue. */
    private boolean missed;

    Run(Job job, Task task, StepReport report, long fuel, Consumer<StepReport> done) {
      super(SimWorkers.this.process);
      this.job = job;
      this.task = task;
      this.report = report;
      this.fuel = fuel;
      this.done = done;
      cpuUs = (long) (fuel / (Engine.FUEL_PER_US * machine.speed()));
      endAwakeUs = machine.clocks.awakeUs() + cpuUs + STEP_OVERHEAD_US;
    }

    @Override
    long remainingUs() {
      return paused ? 0 : endAwakeUs - machine.clocks.awakeUs();
    }

    @Override
    public void setPaused(boolean pause) {
      if (pause) {
        leftWhenPausedUs = Math.max(0, remainingUs());
      } else {
        endAwakeUs = machine.clocks.awakeUs() + leftWhenPausedUs;
      }
      paused = pause;
      if (missed) {
        missed = false;
        machine.lane.schedule(this, machine.lane.nowUs + leftWhenPausedUs);
      }
    }

    @Override
    void handle() {
      if (paused) {
        missed = true;
        return;
      }
      runs.remove(this);
      book(fuel, !report.hasOutOfFuel());
      begun = report.hasBegun() ? report.getGraph().getVertices(report.getBegun()).getTask() : null;
      if (!report.hasOutOfFuel()) {
        machine.world().engine().made(job, task, report).forEach(machine.disk().payloads()::make);
      }
      done.accept(report.toBuilder().setCpuMicros(cpuUs).build());
      begun = null;
    }

    @Override
    public void cancel() {
      if (runs.remove(this)) {
        cancelled = true;
        double left = Math.clamp((paused ? leftWhenPausedUs : remainingUs()) / (cpuUs + 1.0), 0, 1);
        book((long) (fuel * (1 - left)), false);
      }
    }

    private void book(long burned, boolean finished) {
      machine.alone(() -> machine.world().engine().ran(machine, job, task, burned, finished));
    }
  }
}
