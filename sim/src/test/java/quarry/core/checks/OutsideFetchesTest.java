package quarry.core.checks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.core.job.Job;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;

class OutsideFetchesTest {
  private final Grid grid = Grid.fast(1, Fleet.uniform(4)).start();

  @Test
  void oneMemberHasAPeerFetchOneJobWithMuchCodeInAnHour() {
    Job first = jobWithMuchCode();
    Job second = jobWithMuchCode();
    Machine peer = grid.hosts().getFirst().machine();
    var asker = grid.hosts().getLast().machine().env().self().owner();
    OutsideFetches fetches = new OutsideFetches(peer.env().clock());
    assertThat(fetches.admit(asker, first)).isTrue();

    grid.world().runFor(3_500_000);
    assertThat(fetches.admit(asker, second)).isFalse();
    assertThat(fetches.admit(peer.env().self().owner(), second)).isTrue();

    grid.world().runFor(100_000);
    assertThat(fetches.admit(asker, second)).isTrue();
  }

  private Job jobWithMuchCode() {
    Order order =
        grid.newResearcher(0)
            .shipping(new JobFiles(20_000_000, 0))
            .submit(JobSpec.of(Shape.BINARY, 1, 1), 1);
    assertThat(grid.world().runUntil(order::isClosed, 120_000)).isTrue();
    return order.chain().job();
  }
}
