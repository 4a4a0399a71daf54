package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Costs;
import quarry.sim.world.World;

/** Four steps of ten minutes on twelve peers. All times are simulated. */
class VeryLongStepsTest {
  private static final int STEP_MS = 600_000;
  private static final int SEEDS = 16;
  private static final List<Long> tookMs = new ArrayList<>();

  @BeforeAll
  static void theJobEndsWithTheRightValue() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      Grid grid = new Grid(seed, Fleet.uniform(12)).start();
      Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 4, STEP_MS), 1);
      assertThat(grid.finish(12L * STEP_MS)).isTrue();
      assertThat(grid.report("long steps").violations()).isEmpty();
      tookMs.add(order.tookMs());
    }
  }

  @Test
  void itTakesAtMostOneStepMoreThanItNeeds() {
    assertThat(tookMs).allMatch(ms -> ms < 13L * STEP_MS / 4);
    assertThat(tookMs).filteredOn(ms -> ms < 5L * STEP_MS / 2).hasSizeGreaterThan(SEEDS / 3);
  }

  /** A root gets a third run after a minute, before anything shows that its step is long. */
  @ParameterizedTest
  @CsvSource({"1, 8, 2.7", "2, 12, 2.1", "4, 16, 2.1"})
  void aBackupOfSuchAStepIsItsCheck(int steps, int peers, double mostRuns) {
    World world = new World(1);
    world.setCosts(Costs.LIGHT.withStartUs(Costs.START_US));
    Grid grid = new Grid(world, Fleet.uniform(peers)).start();
    grid.judgeVotes();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, steps, 150_000), 1);
    assertThat(grid.finish(600_000)).isTrue();
    world.runFor(30_000);
    assertThat(grid.report("long steps").violations()).isEmpty();
    assertThat(order.workOverSequential()).isLessThan(mostRuns);
    assertThat(order.tookMs()).isLessThan(240_000);
  }

  @Test
  void itTakesLittleMoreThanAStepAndItsCheck() {
    assertThat(tookMs).allMatch(ms -> ms < 5L * STEP_MS / 2);
  }
}
