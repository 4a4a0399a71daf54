package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.Books;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** Members who have checked each other honestly begin to lie, each in its own way. */
class CostOfAConvictionTest {
  private static final int PEERS = 30;
  private static final int LIARS = 4;

  @ParameterizedTest
  @CsvSource({"ROUNDS", "WIDE_ROUNDS", "BINARY"})
  void fourLiarsCostUnderAHundredthOfAJob(Shape shape) {
    assertCost(1, shape, 0, 1.0 / 15);
  }

  /** A lost voter may have shared a convict's bug, and checked it. */
  @ParameterizedTest
  @CsvSource({"ROUNDS", "WIDE_ROUNDS", "BINARY"})
  void alsoWithALostVoter(Shape shape) {
    assertCost(1, shape, 1, 1.0 / 15);
  }

  @Test
  @ExpectedToFail(
      value = "panels of six take about 1% more: journal/bugs/a-bug-fails-a-sound-job.md",
      withExceptions = AssertionError.class)
  void allTheirExtraWorkIsUnderATwentiethOfAJob() {
    assertATwentieth(0);
    assertATwentieth(1);
  }

  private static void assertATwentieth(int lostPeers) {
    for (long seed = 1; seed <= 12; seed++) {
      assertCost(seed, Shape.WIDE_ROUNDS, lostPeers, 1.0 / 20);
    }
  }

  private static void assertCost(long seed, Shape shape, int lostPeers, double extraShare) {

    Grid grid = Grid.fast(seed, Fleet.uniform(PEERS));
    List<Host> liars = grid.hosts().subList(PEERS - LIARS, PEERS);
    for (int i = 0; i < LIARS; i++) {
      Cast.alone(liars.get(i), Lie.ALWAYS_WRONG, 60_000 + 70_000L * i);
    }
    Order order = grid.start().newResearcher(0).submit(JobSpec.of(shape, 80 * PEERS, 2000), 1);
    grid.world().runFor(100_000);
    grid.hosts().subList(1, 1 + lostPeers).forEach(it -> new Faults(grid).destroy(it, false));

    assertThat(grid.finish(3_000_000)).isTrue();
    assertThat(grid.report("convictions").violations()).isEmpty();
    assertThat(grid.hosts().getFirst().peer().work().lies().convictions()).hasSize(LIARS);
    assertThat(grid.world().log().count("checks_recalls") > 0).isEqualTo(lostPeers > 0);
    Books.Totals totals = order.books().totals();
    long onceUs = 2 * order.answer().cpuUs();
    assertThat(order.books().discreditedUs()).isLessThan(onceUs / 100);

    assertThat(totals.extraUs() + totals.abandonedUs())
        .as("with panels, specimens and backups")
        .isLessThan((long) (onceUs * extraShare));
  }
}
