package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.Books;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.StepReport;

/** Loans, checks and recovery on whole simulated grids. All times are simulated. */
class WorkTest {
  private static final int PEERS = 16;
  private static final JobSpec TREE = JobSpec.of(Shape.BINARY, 4096, 50);

  private final Grid grid = new Grid(1, Fleet.uniform(PEERS));

  @ParameterizedTest
  @EnumSource(Shape.class)
  void everyShapeGivesTheSequentialOutcome(Shape shape) {
    grid.start();
    finish(submit(JobSpec.of(shape, 300, 20), 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void eachStepRunsOnceForEachVote(int collusion) {
    assertOneRunForEachVote(grid, collusion);
  }

  @Test
  void itDoesOnEverySeed() {
    for (int seed = 2; seed <= 40; seed++) {
      assertOneRunForEachVote(new Grid(seed, Fleet.uniform(PEERS)), 2);
    }
  }

  private static void assertOneRunForEachVote(Grid grid, int collusion) {
    Books books = finish(grid, grid.start().newResearcher(0).submit(TREE, collusion)).books();
    assertThat(books.totals().runsPerStep()).isBetween(collusion + 1.0, collusion + 1.1);
    assertThat(books.runsPerInnerTask()).isBetween(collusion + 1.0, collusion + 1.1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itDoesOnAverageOverSeeds(int collusion) {
    DoubleSummaryStatistics steps = new DoubleSummaryStatistics();
    DoubleSummaryStatistics innerTasks = new DoubleSummaryStatistics();
    for (int seed = 1; seed <= 8; seed++) {
      Grid seeded = new Grid(seed, Fleet.uniform(PEERS)).start();
      Books books = finish(seeded, seeded.newResearcher(0).submit(TREE, collusion)).books();
      steps.accept(books.totals().runsPerStep());
      innerTasks.accept(books.runsPerInnerTask());
    }
    assertThat(List.of(steps, innerTasks))
        .allSatisfy(runs -> {
          assertThat(runs.getMin()).isGreaterThanOrEqualTo(collusion + 1.0);
          assertThat(runs.getAverage()).isLessThan(collusion + 1.09);
        });
  }

  @Test
  void aCheapCheckReplacesTheSecondRun() {
    grid.start();
    Order order = finish(submit(JobSpec.of(Shape.CHECKED, 4096, 50), 1));
    assertThat(order.books().totals().checkCost()).isBetween(0.001, 0.08);
  }

  @Test
  void aSearchChecksLittleMoreThanItsSolution() {
    grid.start();
    Order order = finish(submit(JobSpec.of(Shape.SEARCH, 16384, 50), 1));
    assertThat(order.books().totals().checkCost()).isBetween(0.0001, 0.05);
  }

  @Test
  void searchesForTheLeftmostAnswerRunLittleToItsRight() {
    grid.start();
    List<Order> orders =
        IntStream.range(0, 8)
            .mapToObj(salt -> submit(JobSpec.of(Shape.FIRST, 2048, 50).withSalt(salt), 1))
            .toList();
    orders.forEach(this::finish);
    long neededUs = orders.stream().mapToLong(order -> order.answer().cpuUs()).sum();
    assertThat(grid.engine().totals().allUs()).as("runs and checks").isLessThan(3 * neededUs);
  }

  @Test
  void checksOfAChainOverlapItsSteps() {
    grid.start();
    Order order = finish(submit(JobSpec.of(Shape.CHAIN, 200, 50), 1));
    assertThat(order.tookMs()).isLessThan(order.answer().criticalPathUs() / 1000 * 5 / 4);
  }

  /** So many rounds would not fit in a ledger, and each would wait for its checks. */
  @Test
  void longRoundsAreNotHeldUpByChecksOrRestartedByAHandOver() {
    grid.start();
    JobSpec rounds = JobSpec.of(Shape.ROUNDS, 1200, 200).withDepth(300);
    long uncheckedMs = finish(submit(rounds, 0)).tookMs();
    Order checked = finish(submit(rounds, 1));
    assertThat(grid.world().log().count("work_shortcuts")).isPositive();
    assertThat(checked.tookMs()).isLessThan(uncheckedMs * 5 / 4);
  }

  @Test
  void hostsThatDieInPairsCostLittle() {
    grid.start();
    Order order = submit(JobSpec.of(Shape.SPINE, 8192, 50), 1);
    Faults faults = new Faults(grid);
    for (long atMs : List.of(15_000L, 35_000L)) {
      faults.later(
          atMs,
          () -> grid.pick(2, h -> h.machine().isAwake()).forEach(h -> faults.replace(h, true)));
    }
    Books.Totals books = finish(order).books().totals();
    assertThat(grid.world().log().count("homes_hits")).isPositive();
    assertThat(books.extraUs()).isLessThan((books.firstUs() + books.checkUs()) / 20);
  }

  @Test
  void aLiarIsOutvotedAndShunnedEverywhere() {
    Host liar = grid.hosts().getLast();
    Misconduct.lie(liar, 1, 0);
    grid.start();
    finish(submit(TREE, 1));
    assertThat(grid.world().log().count("lies_told")).isPositive();
    for (Host host : grid.hosts()) {
      assertThat(host.peer().work().lies().convictions())
          .extracting(conviction -> conviction.liar().peer())
          .containsExactly(liar.machine().id());
    }
  }

  @Test
  void aHoarderOnlyDelaysAJob() {
    Misconduct.hoard(grid.hosts().getLast());
    grid.start();
    long idealMs = 2 * TREE.answer().cpuUs() / 1000 / PEERS;
    assertThat(finish(submit(TREE, 1)).tookMs()).isLessThan(idealMs * 3 / 2);
  }

  @Test
  void aTaskThatKillsEveryWorkerIsHeldAndNamed() {
    grid.forEveryHost(host ->
        Misconduct.changeReports(
            host,
            report ->
                report.hasOutcome() && grid.world().nowMs() < 60_000
                    ? StepReport.newBuilder().setTrouble("out of memory").build()
                    : report));
    grid.start();
    Order order = submit(JobSpec.of(Shape.BINARY, 2, 50), 1);
    grid.world().runFor(30_000);
    assertThat(order.isClosed()).isFalse();
    assertThat(grid.world().log().count("work_troubles")).isBetween(3L, 30L);
    assertThat(grid.hosts())
        .extracting(host -> host.peer().work().roots().progress(order.id()).getWaitReason())
        .anyMatch(reason -> reason.contains("is held") && reason.contains("out of memory"));
    finish(order);
  }

  @Test
  void aJobWhoseTaskKillsEveryWorkerEnds() {
    StepReport death = StepReport.newBuilder().setTrouble("out of memory").setFatal(true).build();
    grid.forEveryHost(host -> Misconduct.changeReports(host, _ -> death));
    grid.start();
    Order order = submit(JobSpec.of(Shape.BINARY, 2, 50), 1);
    assertThat(grid.world().runUntil(order::isClosed, 1_800_000)).isTrue();
  }

  /** Idle peers take its parent over every few seconds, which is sooner than its next try. */
  @Test
  void aHeldTaskIsTriedAgainHoweverOftenItsParentIsHandedOver() {
    boolean[] failing = {true};
    grid.forEveryHost(host ->
        Misconduct.changeReports(
            host,
            report ->
                report.hasOutcome() && failing[0]
                    ? StepReport.newBuilder().setTrouble("out of memory").build()
                    : report));
    grid.start();
    Order order = submit(JobSpec.of(Shape.BINARY, 16, 50), 1);
    grid.world().runFor(5_000);
    failing[0] = false;
    finish(order);
    assertThat(grid.world().log().count("loans_handed_over")).isPositive();
    assertThat(order.tookMs()).isBetween(10_000L, 20_000L);
  }

  @Test
  void pausingStopsStepsAtOnceAndLosesLittle() {
    grid.start();
    Order order = submit(TREE, 1);
    grid.world().runFor(10_000);
    for (Host host : grid.hosts().subList(0, PEERS / 2)) {
      host.peer().work().setSlots(0);
      assertThat(host.machine().runningSteps()).isZero();
    }
    Books.Totals books = finish(order).books().totals();
    assertThat(books.extraUs()).isLessThan(books.firstUs() / 20);
  }

  @Test
  void cancellingFreesEveryCore() {
    grid.start();
    Order order = submit(JobSpec.of(Shape.BINARY, 4096, 20_000), 1);
    grid.world().runFor(45_000);
    assertThat(runningSteps()).isGreaterThanOrEqualTo(PEERS - 1);
    order.cancel();
    grid.world().runFor(10_000);
    assertThat(runningSteps()).isZero();
  }

  private int runningSteps() {
    return grid.hosts().stream().mapToInt(host -> host.machine().runningSteps()).sum();
  }

  private Order submit(JobSpec spec, int collusion) {
    return grid.newResearcher(0).submit(spec, collusion);
  }

  private Order finish(Order order) {
    return finish(grid, order);
  }

  private static Order finish(Grid grid, Order order) {
    assertThat(grid.finish(600_000)).as("finished").isTrue();
    var report = grid.report("work");
    assertThat(report.ok()).as(report.toString()).isTrue();
    return order;
  }
}
