package quarry.lab.peer;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Workers;
import quarry.runtime.job.JobPackage;
import quarry.sim.faults.Countdown;
import quarry.sim.jobs.SyntheticEngine;
import quarry.sim.world.Engine;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** Runs the simulator's jobs, whose steps wait for as long as they would compute. */
final class WaitingWorkers implements Workers {
  private static final long FUEL_PER_MS = 1000 * Engine.FUEL_PER_US;

  private final Engine engine = new SyntheticEngine();
  private final Clock clock;

  /** During a report's callback, the step whose begun task a real worker would carry on with. */
  private Engine.@Nullable Step reporting;

  WaitingWorkers(Clock clock) {
    this.clock = clock;
  }

  @Override
  public List<String> runtimes() {
    return List.of(JobPackage.RUNTIME);
  }

  @Override
  public boolean canRun(Job job) {
    return true;
  }

  @Override
  public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
    boolean begun = reporting != null && Engine.hasBegun(reporting.report(), order.getTask());
    return new Waiting(job, order, reporting != null && begun ? reporting.begunFuel() : 0, done);
  }

  @Override
  public void forget(Job job) {}

  private final class Waiting implements Step {
    private final Job job;
    private final StepOrder order;
    private final Consumer<StepReport> done;
    private Engine.Step step;
    private Countdown countdown;
    private boolean paused;

    Waiting(Job job, StepOrder order, long burntFuel, Consumer<StepReport> done) {
      this.job = job;
      this.order = order;
      this.done = done;
      step = engine.step(job, order, 1, order.getEager() ? 0 : Long.MAX_VALUE);
      countdown = waitFrom(burntFuel);
    }

    @Override
    public void setPaused(boolean pause) {
      paused = pause;
      countdown.setPaused(pause);
    }

    @Override
    public void hurry() {
      if (!paused && !order.getEager()) {
        long burntFuel = Math.max(0, step.fuel() - countdown.leftMs() * FUEL_PER_MS);
        countdown.cancel();
        step = engine.step(job, order, 1, burntFuel);
        countdown = waitFrom(burntFuel);
      }
    }

    @Override
    public void cancel() {
      countdown.cancel();
    }

    private Countdown waitFrom(long burntFuel) {
      long leftMs = Math.round((double) Math.max(0, step.fuel() - burntFuel) / FUEL_PER_MS);
      return new Countdown(clock, leftMs, this::finish);
    }

    private void finish() {
      reporting = step;
      StepReport report = step.report();
      done.accept(report.toBuilder().setCpuMicros(report.getFuel() / Engine.FUEL_PER_US).build());
      reporting = null;
    }
  }
}
