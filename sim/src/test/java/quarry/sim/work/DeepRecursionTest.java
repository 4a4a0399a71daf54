package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** Each level waits for the next and for one leaf of ten microseconds. Nobody lies or fails. */
class DeepRecursionTest {
  private static final int DEPTH = 30_000;
  private static final double MOST_RUNS = 3;

  @Test
  void itsTasksRunAboutOnceAndOnceMoreForTheCheck() throws Exception {
    FutureTask<Double> runs = new FutureTask<>(DeepRecursionTest::runsPerStep);
    // The oracle is a plain recursion.
    Thread.ofPlatform().stackSize(512 << 20).start(runs);
    assertThat(runs.get()).isLessThan(MOST_RUNS);
  }

  private static double runsPerStep() {
    Grid grid = new Grid(1, Fleet.uniform(8)).start();
    Order order =
        grid.newResearcher(0).submit(new JobSpec(Shape.SPINE, DEPTH, DEPTH, 10, 10, 0), 1);
    grid.world().runUntil(order::isSaved, 10_000);
    while (!order.isClosed() && order.books().totals().runsPerStep() < MOST_RUNS) {
      grid.world().runFor(1000);
    }
    return order.books().totals().runsPerStep();
  }
}
