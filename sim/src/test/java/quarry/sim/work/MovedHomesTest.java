package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/**
 * Laptops run a job to 70%, and it is cancelled and resumed. Steady desktops rank before laptops,
 * so they take the place of every home, whatever their IDs are.
 */
class MovedHomesTest {
  private static final int LAPTOPS = 8;
  private static final int DESKTOPS = 16;
  private static final int LEAVES = 240;

  private final Grid grid = new Grid(1, Fleet.uniform(LAPTOPS));
  private final List<Host> laptops = List.copyOf(grid.hosts());

  @BeforeEach
  void start() {
    laptops.forEach(host -> host.machine().setSteady(false));
    grid.start();
  }

  @Test
  void aResumedJobFindsTheWorkThatWasFinishedAfterDesktopsJoined() {
    addDesktops();
    assertThat(stepsOfTheResumed(() -> {})).isLessThan(LEAVES / 2);
  }

  @Test
  void andAlsoBeforeTheyJoined() {
    assertThat(stepsOfTheResumed(this::addDesktops)).isLessThan(LEAVES / 2);
  }

  private void addDesktops() {
    for (int i = 0; i < DESKTOPS; i++) {
      grid.addHost(i % grid.fleet().campuses()).start();
    }
    grid.world().runFor(60_000);
  }

  private long stepsOfTheResumed(Runnable meanwhile) {
    Researcher researcher = grid.newResearcher(0).through(laptops);
    Order first = researcher.submit(JobSpec.of(Shape.WIDE, LEAVES, 4000), 1);
    grid.world()
        .runUntil(() -> first.isSaved() && first.books().totals().steps() > 0.7 * LEAVES, 600_000);
    first.cancel();
    grid.world().runFor(5_000);
    meanwhile.run();

    Order second = researcher.resume(first, 1, true);
    assertThat(grid.finish(600_000)).isTrue();
    assertThat(grid.report("moved homes").violations()).isEmpty();
    return second.books().totals().steps();
  }
}
