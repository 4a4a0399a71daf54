package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.Books;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** At f = 0, what a peer computes with no witness is void once another member is back. */
class LonePeerTest {
  @ParameterizedTest
  @CsvSource({"1, 2", "2, 2", "3, 4", "4, 4"})
  void aShortCutCostsNoEarlierWork(long seed, int peers) {
    Grid grid = new Grid(seed, Fleet.uniform(peers)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1024 * peers, 400), 0);
    grid.world().runFor(50_000);
    assertThat(order.isClosed()).isFalse();
    Faults faults = new Faults(grid);
    grid.hosts().forEach(host -> faults.split(host.machine()::equals, 30_000));

    assertThat(grid.finish(900_000)).isTrue();
    assertThat(grid.report("lone").violations()).isEmpty();
    Books.Totals books = order.books().totals();
    assertThat((double) books.extraUs() / books.firstUs()).isLessThan(0.3);
  }
}
