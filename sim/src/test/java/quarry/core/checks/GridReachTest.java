package quarry.core.checks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.world.Machine;

class GridReachTest {
  private final Grid grid = Grid.fast(1, Fleet.uniform(40)).start();
  private final Host watcher = grid.hosts().getFirst();
  private final GridReach reach =
      new GridReach(watcher.machine().env(), watcher.peer().membership().members());

  @Test
  void aSmallSideKnowsThatItIsCutOffThoughManyHaveComeAndGone() {
    for (Host leaver : List.copyOf(grid.hosts().subList(8, 40))) {
      grid.addHost(0).start();
      grid.world().runFor(5000);
      new Faults(grid).shutDown(leaver, 3_600_000);
      grid.world().runFor(5000);
    }
    List<Machine> side = grid.hosts().stream().limit(8).map(Host::machine).toList();
    new Faults(grid).split(side::contains, 3_600_000);

    assertThat(grid.world().runUntil(() -> listed() < 16, 600_000)).isTrue();
    assertThat(reach.hasHalved()).isTrue();
  }

  @Test
  void thoseWhoHaveLeftForGoodAreNotCutOff() {
    grid.world().runFor(10_000);
    for (Host leaver : grid.hosts().subList(15, 40)) {
      leaver.peer().membership().leaveForGood(() -> {});
      grid.world().runFor(2000);
    }

    assertThat(listed()).isEqualTo(15);
    assertThat(reach.hasHalved()).isFalse();
  }

  private int listed() {
    return watcher.peer().membership().members().size();
  }
}
