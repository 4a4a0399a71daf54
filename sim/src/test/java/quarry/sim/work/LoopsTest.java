package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** Tasks that each forward to the next take turns like any others. */
class LoopsTest {
  @ParameterizedTest
  @CsvSource({"1, 1, 1, 0", "2, 4, 12, 0", "3, 4, 12, 1", "4, 4, 12, 1"})
  void aLoopOnEveryCoreLeavesAnotherResearcherAShare(
      long seed, int peers, int count, int collusion) {
    Grid grid = new Grid(seed, new Fleet(peers, 1, 1, 1, 1)).start();
    Researcher looper = grid.newResearcher(0);
    List<Order> loops =
        IntStream.range(0, count)
            .mapToObj(i -> looper.submit(JobSpec.of(Shape.CHAIN, 5000 + i, 150), collusion))
            .toList();
    grid.world().runFor(20_000);
    Order plain = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 8192, 150), collusion);
    grid.world().runFor(100_000);
    long loopsUs = -firstUs(loops);
    long plainUs = -firstUs(List.of(plain));
    grid.world().runFor(100_000);
    loopsUs += firstUs(loops);
    plainUs += firstUs(List.of(plain));

    assertThat((double) plainUs / (plainUs + loopsUs)).isBetween(0.4, 0.6);
  }

  private static long firstUs(List<Order> orders) {
    return orders.stream().mapToLong(it -> it.books().totals().firstUs()).sum();
  }
}
