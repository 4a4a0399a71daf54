package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** Liars who sign nothing false, and so are never convicted. All times are simulated. */
class WastersTest {
  /** The liar sits on real tasks, and its needless ones leave no core idle for their backups. */
  @Test
  void needlessLoansDoNotKeepBackupsFromTheTasksThatTheirLenderSitsOn() {
    long leftMs = 800_000;
    for (long seed = 1; seed <= 4; seed++) {
      Grid grid = Grid.fast(seed, Fleet.uniform(8));
      Cast.bloc(List.of(grid.hosts().getLast()), Set.of(Lie.FALSE_HINTS, Lie.NEEDLESS_LOANS), 0);
      var order = grid.start().newResearcher(0).submit(JobSpec.of(Shape.CHECKED, 128, 2000), 1);

      assertThat(grid.finish(leftMs)).as("jobs of 40 s end in five times that").isTrue();
      assertThat(grid.report("wasters").violations()).isEmpty();
      leftMs -= order.tookMs();
    }
  }
}
