package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;

class OrphansOfLargeGridsTest {
  @Test
  void anOrphanAsksOneKeeperAtATimeAndStillLearnsOfTheEnd() {
    Grid grid = new Grid(1, Fleet.uniform(140)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 40, 1_000_000), 1);
    grid.world().runFor(5_000);
    Host host =
        grid.pick(1, it -> it.machine().runningSteps() > 0 && it.peer().seats().isEmpty())
            .getFirst();
    Machine orphan = host.machine();
    List<Machine> asked = new ArrayList<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          if (from.equals(orphan) && message.getKeepers().hasAsk()) {
            asked.add(to);
          }
          return !(to.equals(orphan) && message.hasWork());
        });
    grid.world().runFor(25_000);
    assertThat(asked).hasSizeBetween(1, 3);
    assertThat(orphan.runningSteps()).isPositive();

    order.cancel();
    assertThat(grid.world().runUntil(() -> orphan.runningSteps() == 0, 15_000)).isTrue();
  }
}
