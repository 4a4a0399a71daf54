package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Node;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;

/** Small jobs on a grid whose every core is in a step of half a minute. All times are simulated. */
class SmallJobsTest {
  private static final int PEERS = 16;
  private static final int LONG_MS = 30_000;
  private static final JobSpec SMALL = JobSpec.of(Shape.BINARY, 4, 50);

  private final Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
  private final Order large =
      grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 4 * PEERS, LONG_MS), 1);

  @BeforeEach
  void fillTheGrid() {
    grid.world().runFor(5000);
    assertThat(grid.hosts()).allMatch(host -> host.machine().runningSteps() == 1);
  }

  @Test
  void aSmallJobAndItsChecksWaitForNoLongStep() {
    Order small = grid.newResearcher(0).submit(SMALL, 1);
    assertThat(grid.world().runUntil(small::isClosed, 2000)).isTrue();
    finish();

    assertThat(large.books().totals().runsPerStep()).isLessThan(2.1);
    assertThat(large.books().runsPerInnerTask()).isLessThan(2.1);
  }

  /** Each would have to load and compile it. */
  @Test
  void aSmallJobIsLentToFewOfTheBusyPeers() {
    Set<Machine> hosts = new HashSet<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          Node lent = Node.of(message.getWork().getLoan().getLend().getTask());
          if (lent != null && lent.spec().shape() == Shape.BINARY) {
            hosts.addAll(List.of(from, to));
          }
          return true;
        });
    Order small = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 32, 50), 1);
    assertThat(grid.world().runUntil(small::isClosed, 4000)).isTrue();
    assertThat(hosts).hasSizeBetween(2, PEERS / 2);
  }

  @Test
  void aStreamOfSmallJobsCannotStarveALongStep() {
    List<Order> small = new ArrayList<>();
    for (int ms = 0; ms < 2 * LONG_MS; ms += 1000) {
      JobSpec spec = JobSpec.of(Shape.WIDE, 16, 600).withSalt(ms);
      small.add(grid.newResearcher(0).submit(spec, 1).takingNoForAnAnswer());
      grid.world().runFor(1000);
    }
    assertThat(small).filteredOn(Order::isSaved).hasSizeGreaterThan(50);
    assertThat(large.books().totals().firstUs()).isGreaterThan((PEERS - 1) * 1000L * LONG_MS);
  }

  private void finish() {
    assertThat(grid.finish(3_600_000)).isTrue();
    assertThat(grid.report("small").violations()).isEmpty();
  }
}
