package quarry.sim.payloads;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** Jobs that need few values at a time, and make far more in all than the caches take. */
class SmallCachesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aValueStaysUntilItsJoinHasRun(int seed) {
    Grid grid = new Grid(seed, Fleet.uniform(8)).start();
    grid.hosts().forEach(host -> host.machine().disk().payloads().setRoomBytes(12 << 20));
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BULKY, 12_000, 300), 1);

    // With its checks, about 900 s on all the peers.
    assertThat(grid.finish(1_200_000)).isTrue();
    assertThat(grid.report("caches").violations()).isEmpty();
    assertThat(grid.world().log().count("payloads_evicted")).isGreaterThan(1000);
    assertThat(grid.world().log().count("work_payloads_lost")).isZero();
    assertThat(order.books().totals().runsPerStep()).isLessThan(2.1);
  }

  @Test
  void aPeerWithAFullDiskLeavesTheTasksToOthersQuietly() {
    Grid grid = new Grid(1, Fleet.uniform(8)).start();
    grid.hosts().getLast().machine().disk().payloads().setRoomBytes(0);
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BULKY, 256, 1000), 1);

    assertThat(grid.finish(200_000)).isTrue();
    assertThat(grid.world().log().count("work_payloads_lost")).isZero();
    assertThat(grid.world().log().count("work_troubles")).isLessThan(order.tookMs() / 2000);
  }
}
