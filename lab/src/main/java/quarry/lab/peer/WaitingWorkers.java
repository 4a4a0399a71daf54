package quarry.lab.peer;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.Monitor;
import quarry.core.kernel.Workers;
import quarry.model.Hash;
import quarry.runtime.job.JobPackage;
import quarry.sim.faults.Countdown;
import quarry.sim.jobs.SyntheticEngine;
import quarry.sim.world.Costs;
import quarry.sim.world.Engine;
import quarry.sim.world.SimInputs;
import quarry.wire.InputRange;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** Runs the simulator's jobs, whose steps wait for as long as they would compute. */
final class WaitingWorkers implements Workers {

  private final Engine engine = new SyntheticEngine();
  private final Clock clock;
  private final Monitor monitor;
  private final double speed;
  private final double fuelPerMs;
  private final Costs costs;
  private final SimInputs inputs;
  private final BiConsumer<Job, Engine.Step> finished;

  /** For each job that a worker would have, when it would be loaded. */
  private final Map<Hash, Long> loadedMs = new HashMap<>();

  /** During a report's callback, the step whose begun task a real worker would carry on with. */
  private Engine.@Nullable Step reporting;

  WaitingWorkers(
      Env env, double speed, Costs costs, SimInputs inputs, BiConsumer<Job, Engine.Step> finished) {
    this.speed = speed;
    this.costs = costs;
    this.inputs = inputs;
    this.finished = finished;
    clock = env.clock();
    monitor = env.monitor();
    fuelPerMs = 1000 * Engine.FUEL_PER_US * speed;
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
  public void prepare(Job job) {
    load(job);
  }

  @Override
  public void forget(Job job) {
    loadedMs.remove(job.id());
  }

  /** Says how long loading the job still takes. */
  private long load(Job job) {
    long takesMs = (long) (costs.loadingUs(job) / 1000.0 / speed);
    return Math.max(
        0, loadedMs.computeIfAbsent(job.id(), _ -> clock.nowMs() + takesMs) - clock.nowMs());
  }

  private final class Waiting implements Step {
    private final Job job;
    private final StepOrder order;
    private final Consumer<StepReport> done;
    private Engine.Step step;
    private Countdown countdown;
    private boolean paused;
    private boolean awaitsInput;
    private boolean cancelled;
    private boolean isHeld;
    private InputSupply supply = InputSupply.NONE;
    private int readsDone;
    private final Set<InputRange> given = new HashSet<>();

    Waiting(Job job, StepOrder order, long burntFuel, Consumer<StepReport> done) {
      this.job = job;
      this.order = order;
      this.done = done;
      step = engine.step(job, order, speed, order.getEager() ? 0 : Long.MAX_VALUE);
      countdown = waitFrom(burntFuel);
    }

    @Override
    public void setPaused(boolean pause) {
      paused = pause;
      hold(pause || awaitsInput);
    }

    private void hold(boolean wanted) {
      if (wanted != isHeld) {
        isHeld = wanted;
        countdown.setPaused(wanted);
      }
    }

    /** As in the simulator, its first task reads at once, and the others at its end. */
    @Override
    public void supplyFrom(InputSupply from) {
      supply = from;
      hasRead(1);
    }

    @Override
    public void hurry() {
      if (!paused && !awaitsInput && !order.getEager()) {
        long burntFuel = Math.max(0, step.fuel() - (long) (countdown.leftMs() * fuelPerMs));
        countdown.cancel();
        step = engine.step(job, order, speed, burntFuel);
        countdown = waitFrom(burntFuel);
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      countdown.cancel();
    }

    private Countdown waitFrom(long burntFuel) {
      long leftMs = Math.round((double) Math.max(0, step.fuel() - burntFuel) / fuelPerMs);
      return new Countdown(clock, load(job) + leftMs, this::finish);
    }

    /** Makes up to so many of its reads, and waits if a payload is missing. */
    private boolean hasRead(int count) {
      List<Engine.Read> reads = engine.reads(job, step);
      for (; readsDone < Math.min(count, reads.size()); readsDone++) {
        InputRange missing =
            inputs.firstMissing(job.body().getInputTree(), reads.get(readsDone), given);
        if (missing != null) {
          awaitsInput = true;
          hold(true);
          supply.await(missing, _ -> arrived(missing, count));
          return false;
        }
      }
      return true;
    }

    private void arrived(InputRange range, int count) {
      awaitsInput = false;
      given.add(range);
      if (!cancelled && hasRead(count)) {
        hold(paused);
      }
    }

    private void finish() {
      // A missing input pauses this countdown, which then comes back here.
      countdown = new Countdown(clock, 0, this::finish);
      if (!hasRead(Integer.MAX_VALUE)) {
        return;
      }
      countdown.cancel();
      monitor.count(
          Engine.INPUT_BYTES_READ,
          engine.reads(job, step).stream().mapToLong(Engine.Read::length).sum());
      if (!step.report().hasOutOfFuel()) {
        finished.accept(job, step);
      }
      reporting = step;
      StepReport report = step.report();
      done.accept(
          report.toBuilder().setCpuMicros((long) (1000.0 * report.getFuel() / fuelPerMs)).build());
      reporting = null;
    }
  }
}
