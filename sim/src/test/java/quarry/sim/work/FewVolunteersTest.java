package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** Only a few unlisted peers give cores, so a host's own sample most likely has none of them. */
class FewVolunteersTest {
  private static final int LISTED = 200;
  private static final int UNLISTED = 40;
  private static final int WITH_CORES = 6;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aHostFindsItsChecker(int seed) {
    Grid grid = new Grid(seed, Fleet.uniform(LISTED)).start();
    List<Host> unlisted = new ArrayList<>();
    for (int i = 0; i < UNLISTED; i++) {
      Host host = grid.addHost(0);
      host.machine().setSteady(false);
      host.start();
      unlisted.add(host);
      grid.world().runFor(1000);
    }
    grid.hosts().stream()
        .filter(host -> !unlisted.subList(0, WITH_CORES).contains(host))
        .forEach(host -> host.peer().work().setSlots(0));
    grid.world().runFor(10_000);
    assertThat(grid.hosts().getFirst().peer().membership().members().all().size())
        .isEqualTo(LISTED);

    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1, 10), 1);

    assertThat(grid.finish(30_000)).isTrue();
    assertThat(grid.report("few volunteers").violations()).isEmpty();
  }
}
