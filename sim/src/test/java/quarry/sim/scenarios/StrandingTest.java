package quarry.sim.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** Whole peers go on with a job whose keepers have no quorum. All times are simulated. */
class StrandingTest {
  private static final int SEEDS = 12;

  @ParameterizedTest(name = "{0} members")
  @ValueSource(ints = {3, 5, 8, 20})
  void everyDrawGivesTheOutcomeAndThenTheEnd(int members) {
    int notFinal = 0;
    for (int seed = 1; seed <= SEEDS; seed++) {
      Grid grid = new Grid(seed, Fleet.uniform(members)).start();
      Stranding stranding = new Stranding(grid, new Faults(grid), new SplittableRandom(seed));
      assertThat(stranding.play(1)).as("seed %d", seed).isEmpty();
      assertThat(grid.report("stranding").violations()).as("seed %d", seed).isEmpty();
      notFinal += grid.orders().getFirst().hasNotFinalOutcome() ? 1 : 0;
    }
    assertThat(notFinal).isGreaterThanOrEqualTo(SEEDS / 3);
  }

  @Test
  void oneKeeperLendsTheRootAfterAPowerCutAndFinishedWorkIsKept() {
    Grid grid = new Grid(1, Fleet.uniform(30)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 2_000, 2_000), 1);
    long halfUs = order.answer().cpuUs();
    grid.world()
        .runUntil(() -> order.isSaved() && order.books().totals().allUs() > halfUs, 600_000);
    List<Host> keepers = grid.hosts().stream().filter(it -> !it.peer().seats().isEmpty()).toList();
    Faults faults = new Faults(grid);

    keepers.stream().skip(1).forEach(keeper -> faults.destroy(keeper, true));
    faults.blackout(5_000);

    assertThat(grid.world().runUntil(order::hasNotFinalOutcome, 600_000)).isTrue();
    assertThat(order.isClosed()).isFalse();
    // Two runs of each step make 2, and starting again would make 3.
    assertThat(order.workOverSequential()).isLessThan(2.4);
  }
}
