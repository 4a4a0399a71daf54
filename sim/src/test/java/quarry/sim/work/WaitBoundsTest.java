package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

class WaitBoundsTest {
  /** It loses the timer that ends a look at the homes. */
  private record Forgetful(Clock clock) implements Clock {
    @Override
    public long nowMs() {
      return clock.nowMs();
    }

    @Override
    public long wallMs() {
      return clock.wallMs();
    }

    @Override
    public Timer after(long delayMs, Runnable action) {
      return clock.after(delayMs, delayMs == Timings.READ_MS ? () -> {} : action);
    }
  }

  @Test
  void aWaitThatOutlivesItsBoundEndsTheSimulation() {
    Grid grid = new Grid(1, Fleet.uniform(8));
    grid.forEveryHost(
        host -> host.machine().wrap(env -> env.withClock(new Forgetful(env.clock()))));
    grid.world().network().filter((_, _, message) -> !message.getWork().getHome().hasFound());
    grid.start().hosts().forEach(host -> host.peer().work().setSlots(0));
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 4, 50), 1);
    grid.world().runFor(5_000);
    grid.hosts().getFirst().peer().work().setSlots(1);

    assertThatThrownBy(() -> grid.world().runFor(60_000)).hasStackTraceContaining("FOR_ITS_HOMES");
  }
}
