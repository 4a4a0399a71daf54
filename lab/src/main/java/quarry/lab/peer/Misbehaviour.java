package quarry.lab.peer;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Workers;
import quarry.lab.script.Conduct;
import quarry.sim.faults.Countdown;
import quarry.sim.faults.Misconduct;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** Stands between an honest peer and its workers, and holds their reports back. */
final class Misbehaviour implements Misconduct.Runner {

  private final Supplier<Conduct> orders;
  private final Workers workers;
  private final Env env;

  private double owedMs;

  Misbehaviour(Supplier<Conduct> orders, Workers workers, Env env) {
    this.orders = orders;
    this.workers = workers;
    this.env = env;
  }

  @Override
  public Workers.Step run(Job job, StepOrder order, Consumer<StepReport> done) {
    Conduct conduct = orders.get();
    if (conduct.equals(Conduct.HOARDER)) {
      return Misconduct.endless(env);
    }
    Held held = new Held();
    held.stage =
        workers.run(
            job,
            order,
            report -> {
              owedMs += report.getCpuMicros() / 1000.0 * (1 / conduct.speed() - 1);
              // Holding back a report with a begun task would throw that task's work away.
              long holdMs = report.hasBegun() ? 0 : (long) owedMs;
              owedMs -= holdMs;

              if (holdMs == 0) {
                done.accept(report);
              } else {
                held.stage = new Countdown(env.clock(), holdMs, () -> done.accept(report));
                if (held.paused) {
                  held.stage.setPaused(true);
                }
              }
            });
    return held;
  }

  /** First the true step, then the wait that makes it slow. */
  private static final class Held implements Workers.Step {
    Workers.@Nullable Step stage;
    boolean paused;

    @Override
    public void setPaused(boolean pause) {
      paused = pause;
      requireNonNull(stage).setPaused(pause);
    }

    @Override
    public void supplyFrom(Workers.InputSupply supply) {
      requireNonNull(stage).supplyFrom(supply);
    }

    @Override
    public void hurry() {
      requireNonNull(stage).hurry();
    }

    @Override
    public void cancel() {
      requireNonNull(stage).cancel();
    }
  }
}
