package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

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

  @Test
  void itTakesLittleMoreThanAStepAndItsCheck() {
    assertThat(tookMs).allMatch(ms -> ms < 5L * STEP_MS / 2);
  }
}
