package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** A cancel makes honest lenders drop their loans, as a waster does. All times are simulated. */
class CancelledLoansTest {
  @Test
  void oneResearchersCancelsDoNotSlowTheNextOnesJob() {
    assertThat(tookMsAfter(12)).isLessThan(tookMsAfter(0) * 5 / 4);
  }

  @Test
  void aJobThatFollowsACancelAtOnceWaitsNoLongerForCores() {
    Grid grid = Grid.fast(1, new Fleet(8, 4, 4, 4, 1)).start();
    Researcher researcher = grid.newResearcher(0);
    var waits = grid.measureWaits();
    // So many that one member holds two roots in a row.
    for (int i = 0; i < 16; i++) {
      Order order =
          researcher.submit(JobSpec.of(Shape.COLUMNS, 96, 25_000).withDepth(1).withSalt(i), 1);
      grid.world().runFor(13_000);
      order.cancel();
      grid.world().runFor(3_000);
    }
    assertThat(waits.spread(grid.world().nowUs()).max()).isLessThan(2);
  }

  private static long tookMsAfter(int cancels) {
    Grid grid = Grid.fast(1, new Fleet(8, 4, 4, 4, 1)).start();
    Researcher fickle = grid.newResearcher(0);
    for (int i = 0; i < cancels; i++) {
      Order order = fickle.submit(JobSpec.of(Shape.BINARY, 100_000, 1000).withSalt(i), 1);
      grid.world().runFor(20_000);
      order.cancel();
      grid.world().runFor(10_000);
    }
    JobSpec rounds = JobSpec.of(Shape.WIDE_ROUNDS, 20 * 32, 300).withDepth(20);
    Order order = grid.newResearcher(1).submit(rounds, 1);
    assertThat(grid.finish(1_200_000)).isTrue();
    return order.tookMs();
  }
}
