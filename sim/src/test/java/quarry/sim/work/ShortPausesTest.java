package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** A volunteer's short pause does not throw a long step away. All times are simulated. */
class ShortPausesTest {
  private static final int STEP_MS = 120_000;

  private Grid grid;

  /** With two peers and two leaves, the last pause falls into the checks. */
  @ParameterizedTest
  @CsvSource({
    "2, 1, 10000, 2000",
    "8, 1, 83000, 10000",
    "8, 1, 83000, 30000",
    "8, 4, 83000, 10000",
    "2, 2, 200000, 30000"
  })
  void aPauseOfEveryPeerCostsLittleMoreThanItsLength(int peers, int leaves, int atMs, int pauseMs) {
    Order calm = submit(1, peers, leaves);
    assertRight();

    Order order = submit(1, peers, leaves);
    grid.world().runFor(atMs);
    assertThat(running()).isNotEmpty();
    setSlots(grid.hosts(), 0);
    grid.world().runFor(pauseMs);
    assertThat(running()).isEmpty();
    setSlots(grid.hosts(), 1);

    assertRight();
    assertThat(order.tookMs()).isLessThan(calm.tookMs() + pauseMs + 6000);
  }

  /** In a third of the seeds the root then goes to a peer that runs the leaf, and adopts nobody. */
  @Test
  void aStepThatNobodyAdoptsAfterThePauseGoesOn() {
    for (long seed = 1; seed <= 12; seed++) {
      Order order = submit(seed, 8, 1);
      grid.world().runFor(83_000);
      setSlots(grid.hosts(), 0);
      grid.world().runFor(10_000);
      setSlots(grid.hosts(), 1);
      assertRight();
      assertThat(order.tookMs()).as("seed %d", seed).isLessThan(STEP_MS + 18_000);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPauseThatLastsSendsTheStepElsewhere(long seed) {
    Order order = submit(seed, 12, 2);
    grid.world().runFor(60_000);
    setSlots(running(), 0);

    assertRight();
    assertThat(order.tookMs()).isLessThan(60_000 + 40_000 + 2 * STEP_MS);
  }

  private Order submit(long seed, int peers, int leaves) {
    grid = new Grid(seed, Fleet.uniform(peers)).start();
    return grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, leaves, STEP_MS), 1);
  }

  private List<Host> running() {
    return grid.hosts().stream().filter(it -> it.machine().busySteps() > 0).toList();
  }

  private static void setSlots(List<Host> hosts, int slots) {
    hosts.forEach(it -> it.peer().work().setSlots(slots));
  }

  private void assertRight() {
    assertThat(grid.finish(10L * STEP_MS)).isTrue();
    assertThat(grid.report("pauses").violations()).isEmpty();
  }
}
