package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.core.identity.PeerId;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** Both sides of a split run a job, and the small side's keeper loses its seat meanwhile. */
class HealingTest {
  private static final int SEEDS = 2;
  private static final int PEERS = 30;
  private static final int CUT_OFF = 12;
  private static final long SPLIT_MS = 60_000;

  /** If the small side's loans are released, it is 300 or more. */
  @ParameterizedTest
  @EnumSource(names = {"BINARY", "WIDE"})
  void whatEitherSideHasFinishedDoesNotRunAgain(Shape shape) {
    long extraUs = 0;
    for (int seed = 1; seed <= SEEDS; seed++) {
      extraUs += extraAfterHealingUs(seed, shape);
    }
    assertThat(extraUs / 1e6 / SEEDS).as("core seconds").isLessThan(200);
  }

  private static long extraAfterHealingUs(int seed, Shape shape) {
    Grid grid = new Grid(seed, Fleet.uniform(PEERS)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(shape, 1400, 2000), 1);
    grid.world().runFor(10_000);

    List<PeerId> keepers = order.chain().committee().seatedPeers();
    Set<PeerId> side = new HashSet<>(Set.of(keepers.getLast()));
    grid.pick(CUT_OFF - 1, host -> !keepers.contains(host.machine().id()))
        .forEach(host -> side.add(host.machine().id()));
    new Faults(grid).split(machine -> side.contains(machine.id()), SPLIT_MS);
    grid.world().runFor(SPLIT_MS);
    assertThat(order.isClosed()).isFalse();
    long beforeUs = order.books().totals().extraUs();

    assertThat(grid.finish(600_000)).isTrue();
    assertThat(grid.report("healing").violations()).isEmpty();
    return order.books().totals().extraUs() - beforeUs;
  }
}
