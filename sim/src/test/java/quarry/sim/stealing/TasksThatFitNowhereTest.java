package quarry.sim.stealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.work.Polls;

/** A job whose every leaf kills the worker that runs it. */
class TasksThatFitNowhereTest {
  private static Grid grid(int cores) {
    return new Grid(1, new Fleet(8, 1, cores, cores, 1)).start();
  }

  private static Order submitHungry(Grid grid, Shape shape, int leaves) {
    Order order = grid.newResearcher(0).submit(JobSpec.of(shape, leaves, 200), 1);
    grid.hosts()
        .forEach(host ->
            host.machine().heap().setAppetite(job -> job.id().equals(order.id()) ? 4096 : 0));
    return order;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void anotherResearcherKeepsAShare(int cores) {
    Grid grid = grid(cores);
    Order hungry = submitHungry(grid, Shape.WIDE, 100_000);
    grid.world().runFor(15_000);

    // With its checks, 40 s on half of the grid.
    Order other = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1600 * cores, 50), 1);
    assertThat(grid.world().runUntil(other::isClosed, 80_000)).isTrue();

    hungry.cancel();
    assertThat(grid.world().runUntil(hungry::isClosed, 30_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 40})
  void onceStatusHasNamedTheTaskItAlwaysDoes(int leaves) {
    Grid grid = grid(1);
    Order order = submitHungry(grid, Shape.BINARY, leaves);
    grid.world().runFor(10_000);
    List<String> reasons = Polls.reasons(grid, order, 300);
    assertThat(reasons).hasSizeGreaterThan(590);
    assertThat(reasons.stream().filter(reason -> !reason.contains("needs more memory"))).isEmpty();
  }

  @Test
  void aPeerWithEnoughMemoryEndsIt() {
    Grid grid = grid(1);
    Order order = submitHungry(grid, Shape.WIDE, 20);
    grid.hosts().subList(0, 4).forEach(host -> host.machine().heap().setMib(8192));
    assertThat(grid.world().runUntil(order::isClosed, 600_000)).isTrue();
  }
}
