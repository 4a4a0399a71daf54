package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Cooperative;

/** Warrants stop each kind of needless loan, and no honest one. All times are simulated. */
class WarrantsTest {
  /** It leaves cores idle, and takes 68 s on eight honest peers. */
  private static final JobSpec NARROW = JobSpec.of(Shape.ROUNDS, 400, 500).withDepth(100);

  private Grid grid = new Grid(1, Fleet.uniform(8));
  private int longestRoute;

  @ParameterizedTest
  @CsvSource({
    "INVENTS, loans_unwarranted",
    "INVENTS_UNDER_A_LOAN, loans_false_trails",
    "COPIES, loans_copies_refused",
    "COPIES_THE_ROOT, loans_unwarranted"
  })
  void needlessLoansCostAJobLittle(FalseLender.Way way, String defence) {
    FalseLender liar = new FalseLender(grid, grid.hosts().getLast(), way);
    Order order = finish(NARROW, 90_000);

    assertThat(liar.lies()).isPositive();
    assertThat(count(defence)).isPositive();
    assertThat(order.workOverSequential()).isLessThan(2.5);
  }

  /** Hand-overs come to share the copies that wait for their warrants. */
  @ParameterizedTest
  @ValueSource(longs = {11, 12, 13})
  void copiesOfLongTasksLeaveNoTaskWithoutAPlace(long seed) {
    grid = new Grid(seed, Fleet.uniform(8));
    grid.world().checkInvariantsEvery(1009);
    new FalseLender(grid, grid.hosts().getLast(), FalseLender.Way.COPIES);
    finish(JobSpec.of(Shape.ROUNDS, 640, 2000), 450_000);
    assertThat(count("loans_from_the_doubted")).isPositive();
  }

  @Test
  void aSponsorThatWithholdsOnlyDelaysWhatItHasLent() {
    FalseLender liar = new FalseLender(grid, grid.hosts().getLast(), FalseLender.Way.WITHHOLDS);
    Order order = finish(JobSpec.of(Shape.WIDE_ROUNDS, 1280, 200).withDepth(10), 90_000);

    assertThat(liar.lies()).isPositive();
    assertThat(order.workOverSequential()).isLessThan(2.1);
    assertThat(count("loans_false_trails")).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"BINARY", "WIDE", "ROUNDS", "GAME", "SHARED", "BULKY", "STENCIL"})
  void honestLoansAreWarrantedAndTheirAuditsAreCheap(Shape shape) {
    Order order = finish(JobSpec.of(shape, 256, 700), 600_000);

    assertThat(count("loans_warrants_signed")).isPositive();
    assertThat(count("loans_unwarranted") + count("loans_copies_refused")).isZero();
    assertThat(count("loans_audit_micros")).isLessThan(order.books().totals().allUs() / 100);
  }

  /** Most loans then have no sponsor of another member one level up. */
  @Test
  void aMembersMachinesPassDemandsOn() {
    Cooperative.Owner lab = grid.world().cooperative().newOwner(0);
    List<Host> machines = Stream.generate(() -> grid.addHost(0, lab)).limit(16).toList();
    machines.forEach(it ->
        it.overhear((_, message) ->
            longestRoute =
                Math.max(longestRoute, message.getWork().getLoan().getDemand().getHops())));
    finish(JobSpec.of(Shape.BINARY, 1024, 500), 600_000);

    assertThat(longestRoute).isGreaterThan(1);
    assertThat(count("loans_unwarranted")).isZero();
  }

  private Order finish(JobSpec spec, long limitMs) {
    Order order = grid.start().newResearcher(0).submit(spec, 1);
    assertThat(grid.finish(limitMs)).isTrue();
    assertThat(grid.report("warrants").violations()).isEmpty();
    return order;
  }

  private long count(String counter) {
    return grid.world().log().count(counter);
  }
}
