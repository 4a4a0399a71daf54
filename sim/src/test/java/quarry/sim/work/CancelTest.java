package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;

/** A cancel frees the cores of those who missed it. All times are simulated. */
class CancelTest {
  private static final int PEERS = 8;
  private static final long SLEEP_MS = 5_000;
  private static final long SOON_MS = 7_000;

  /**
   * Each peer has its turn, be it a keeper, the root's holder, a thief or a checker. Checks begin
   * after two minutes.
   */
  @ParameterizedTest
  @CsvSource({
    "LEAPS, true, 20000",
    "STANDS_STILL, false, 20000",
    "STANDS_STILL, false, 130000",
    "LEAPS, true, 130000"
  })
  void aPeerThatSleepsAcrossACancelSoonStops(
      Machine.SleepClock clock, boolean losesMessages, long cancelAtMs) {
    for (int index = 0; index < PEERS; index++) {
      Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
      Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 64, 120_000), 1);
      grid.world().runFor(cancelAtMs);
      Machine sleeper = grid.hosts().get(index).machine();
      assertThat(sleeper.runningSteps()).isPositive();

      sleeper.pause(clock);
      grid.world().network().filter((_, to, _) -> !(losesMessages && to.isPaused()));
      order.cancel();
      grid.world().runFor(SLEEP_MS);
      sleeper.resume();
      grid.world().runUntil(order::isClosed, 10_000);
      grid.world().runFor(SOON_MS);
      assertThat(sleeper.busySteps()).as("of %s", sleeper).isZero();
    }
  }
}
