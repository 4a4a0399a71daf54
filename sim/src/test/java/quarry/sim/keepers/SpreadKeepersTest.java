package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.identity.PeerId;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** Who keeps jobs as steady members come to outnumber the few that are always on. */
class SpreadKeepersTest {
  private static final int ALWAYS_ON = 8;

  @Test
  void onASmallGridOnlyThoseThatAreAlwaysOnDo() {
    Grid grid = Grid.fast(1, Fleet.uniform(24), peer -> peer < ALWAYS_ON).start();
    assertThat(save(grid)).allSatisfy(job -> assertThat(alwaysOnSeats(grid, job)).isEqualTo(8));
  }

  @Test
  void onALargeOneJobsOutliveAllOfThose() {
    Grid grid = Grid.fast(1, Fleet.uniform(100), peer -> peer < ALWAYS_ON).start();
    List<Order> jobs = save(grid);
    assertThat(jobs).allSatisfy(job -> assertThat(alwaysOnSeats(grid, job)).isEqualTo(3));
    assertThat(jobs.stream().flatMap(job -> job.chain().committee().peers().stream()).distinct())
        .hasSizeGreaterThan(3 * ALWAYS_ON);
    assertThat(jobs).noneMatch(Order::isClosed);

    alwaysOn(grid).forEach(host -> host.destroy(true));

    assertThat(grid.finish(300_000)).isTrue();
    assertThat(grid.report("spread").violations()).isEmpty();
    assertThat(jobs).noneMatch(Order::hasNotFinalOutcome);
  }

  private static List<Order> save(Grid grid) {
    List<Order> jobs =
        IntStream.range(0, 8)
            .mapToObj(salt -> JobSpec.of(Shape.BINARY, 8, 10_000).withSalt(salt))
            .map(spec -> grid.newResearcher(0).submit(spec, 1))
            .toList();
    grid.world().runFor(5_000);
    assertThat(jobs).allMatch(Order::isSaved);
    return jobs;
  }

  private static List<Host> alwaysOn(Grid grid) {
    return grid.hosts().subList(0, ALWAYS_ON);
  }

  private static long alwaysOnSeats(Grid grid, Order job) {
    List<PeerId> keepers = job.chain().committee().peers();
    return alwaysOn(grid).stream().filter(host -> keepers.contains(host.machine().id())).count();
  }
}
