package quarry.sim.stealing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** A round ends with its longest step, while its researcher has far less than a share. */
class LastStepsTest {
  private static final int STEP_MS = 20_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aLongStepOfAPoorResearcherIsNotHeldUpByOthersChecks(long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(10)).start();
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 100_000, 100), 1);
    grid.world().runFor(10_000);
    Order order = grid.newResearcher(1).submit(JobSpec.of(Shape.BINARY, 1, STEP_MS), 1);
    grid.world().runUntil(() -> order.isSaved() && order.books().totals().steps() > 0, 120_000);
    assertThat(order.tookMs()).isBetween((long) STEP_MS, STEP_MS * 5L / 4);
  }
}
