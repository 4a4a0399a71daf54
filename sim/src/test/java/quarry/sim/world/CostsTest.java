package quarry.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

class CostsTest {
  @Test
  void aJobWaitsForItsCodeToLoad() {
    long freeMs = run(Costs.LIGHT).orders().getFirst().tookMs();
    long loadedMs = run(new Costs(200, 40, 0, 200_000, 500_000, 0)).orders().getFirst().tookMs();
    // Its checker loads the code at the same time.
    assertThat(loadedMs - freeMs).isCloseTo(700, within(100L));
  }

  @Test
  void aResearchersFirstJobWaitsForWorkersToStart() {
    long freeMs = run(Costs.LIGHT).orders().getFirst().tookMs();
    Grid grid = run(Costs.LIGHT.withStartUs(400_000));
    assertThat(grid.world().log().count(Engine.WORKERS_STARTED)).isGreaterThanOrEqualTo(2);
    assertThat(grid.orders().getFirst().tookMs() - freeMs).isBetween(300L, 900L);
  }

  @Test
  void messagesAndSignaturesKeepThePeersThreadBusy() {
    long lightUs = threadUs(run(Costs.LIGHT));
    assertThat(threadUs(run(new Costs(450, 40, 0, 0, 0, 0)))).isGreaterThan(lightUs * 3 / 2);
    assertThat(threadUs(run(new Costs(200, 40, 5000, 0, 0, 0)))).isGreaterThan(lightUs + 200_000);
  }

  private static long threadUs(Grid grid) {
    return grid.hosts().stream().mapToLong(host -> host.machine().threadUs()).sum();
  }

  private static Grid run(Costs costs) {
    World world = new World(1);
    world.setCosts(costs);
    Grid grid = new Grid(world, Fleet.uniform(10)).start();
    Order order =
        grid.newResearcher(0)
            .shipping(new JobFiles(1_000_000, 0))
            .submit(JobSpec.of(Shape.BINARY, 1, 100), 1);
    assertThat(world.runUntil(order::isClosed, 60_000)).isTrue();
    return grid;
  }
}
