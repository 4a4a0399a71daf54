package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** Four steps of ten minutes on twelve peers. All times are simulated. */
class VeryLongStepsTest {
  private static final int STEP_MS = 600_000;
  private static long tookMs;

  @BeforeAll
  static void theJobEndsWithTheRightValue() {
    Grid grid = new Grid(1, Fleet.uniform(12)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 4, STEP_MS), 1);
    assertThat(grid.finish(12L * STEP_MS)).isTrue();
    assertThat(grid.report("long steps").violations()).isEmpty();
    tookMs = order.tookMs();
  }

  @Test
  @ExpectedToFail(
      value = "no deadline allows for a step of over a minute: journal/bugs/very-long-steps.md",
      withExceptions = AssertionError.class)
  void itTakesLittleMoreThanAStepAndItsCheck() {
    assertThat(tookMs).isLessThan(5L * STEP_MS / 2);
  }
}
