package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Node;
import quarry.sim.jobs.Shape;
import quarry.sim.scenarios.Graphs;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** Graphs of slots and rounds, by the messages that they take and under faults. */
final class GraphsTest {
  private Grid grid = Graphs.grid(1, 16);
  private int loans;
  private int asks;
  private int checks;
  private int givenBack;
  private int renewals;

  @ParameterizedTest
  @CsvSource({"COLUMNS, 0", "COLUMNS, 1", "STENCIL, 0", "STENCIL, 1", "SCATTERED, 1"})
  void shortTasksOfAWideGraphShareTheirLoans(Shape shape, int collusion) {
    Order order = finish(submit(Graphs.rows(shape, 256, 12, 2), collusion));
    assertThat(loans).isLessThan(order.spec().leaves() / 4);
    assertThat(order.books().totals().runsPerStep()).isBetween(collusion + 1.0, 2.1);
  }

  @Test
  void continuationsThatForwardToLongTasksAreLent() {
    Order order = finish(submit(Graphs.rows(Shape.STENCIL, 8, 10, 500), 1));
    assertThat(order.tookMs()).isLessThan(2 * order.answer().criticalPathUs() / 1000);
    assertThat(grid.world().log().count("work_graphs_tiled")).isZero();
  }

  @Test
  void holdersOfShortLoansNeedNotAskForTheNextAndShareTheirChecks() {
    finish(submit(Graphs.rows(Shape.STENCIL, 16, 200, 5), 1));
    assertThat(asks).isLessThan(loans / 4);
    assertThat(checks).isLessThan(loans / 3);
  }

  @Test
  void holdersThatNobodyCalledGetTheNextRoundUnasked() {
    grid = new Grid(1, Fleet.uniform(120)).start();
    finish(submit(Graphs.rows(Shape.STENCIL, 48, 10, 500), 1));
    assertThat(grid.world().log().count("stealing_tasks_pushed")).isGreaterThan(loans * 3L / 4);
  }

  /** At their pace it would take 15 s. */
  @Test
  void slowMachinesDoNotSetThePaceOfRounds() {
    long[] sortedMs = roundsBesideSlowMachinesMs();
    assertThat(sortedMs[sortedMs.length / 4]).isLessThan(12_000);
    assertThat(LongStream.of(sortedMs).average().orElseThrow()).isLessThan(13_000);
  }

  @Test
  @ExpectedToFail(
      value = "see journal/bugs/slow-machines-often-set-the-pace.md",
      withExceptions = AssertionError.class)
  void onAnySeed() {
    assertThat(LongStream.of(roundsBesideSlowMachinesMs())).allMatch(ms -> ms < 12_000);
  }

  private long[] roundsBesideSlowMachinesMs() {
    return LongStream.rangeClosed(1, 24)
        .map(seed -> {
          grid = new Grid(seed, new Fleet(16, 1, 4, 4, 1)).start();
          grid.hosts().subList(0, 3).forEach(it -> it.machine().setSpeed(0.4));
          return finish(submit(Graphs.rows(Shape.WIDE_ROUNDS, 24, 12, 500), 1)).tookMs();
        })
        .sorted()
        .toArray();
  }

  /** At its pace they would take 25 s. */
  @Test
  void norDoesASlowLender() {
    grid = new Grid(1, new Fleet(24, 1, 4, 4, 1)).start();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          if (message.getWork().getLoan().hasLend()) {
            from.setSpeed(0.4);
          }
          return true;
        });
    Order order = submit(Graphs.rows(Shape.WIDE_ROUNDS, 24, 20, 500), 1);
    assertThat(finish(order).tookMs()).isLessThan(20_000);
  }

  @Test
  void aLenderOfManyBriefLoansRenewsFewOfThem() {
    grid = new Grid(1, new Fleet(16, 1, 16, 16, 1)).start();
    finish(submit(Graphs.rows(Shape.STENCIL, 128, 3, 400), 1));
    assertThat(renewals).isLessThan(loans / 2);
  }

  @Test
  void auditsGiveWayToLoans() {
    Order order = finish(submit(Graphs.rows(Shape.STENCIL, 16, 200, 8), 0));

    assertThat(grid.world().log().count("audits_begun")).isGreaterThan(loans / 5);
    assertThat(givenBack).isLessThan(loans / 100);
    assertThat(order.tookMs()).isLessThan(3 * order.answer().criticalPathUs() / 1000);
  }

  @Test
  void quickRoundsTakeLittleMoreThanTwoMessagesForALoan() {
    finish(submit(Graphs.rows(Shape.WIDE_ROUNDS, 32, 150, 4), 1));

    assertThat(asks).isLessThan(loans / 4);
    assertThat(checks).isLessThan(loans / 4);
  }

  @Test
  void aShortcutKeepsTheManyQuickRoundsThatBeganWhileItWasChecked() {
    Order order = finish(submit(Graphs.rows(Shape.WIDE_ROUNDS, 32, 200, 5), 1));
    assertThat(grid.world().log().count("work_shortcuts")).isPositive();
    assertThat(order.books().totals().runsPerStep()).isBetween(2.0, 2.1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCrashCostsATiledGraphOnlyItsLastFewSeconds(boolean ofItsHolder) {
    Order order = submit(Graphs.rows(Shape.STENCIL, 128, 100, 10), 1);
    grid.world().runFor(10_000);
    assertThat(order.isClosed()).isFalse();
    Comparator<Host> byTiling =
        Comparator.comparingLong(it -> it.machine().monitor().value("work_graphs_tiled"));
    Host victim =
        grid.hosts().stream().max(ofItsHolder ? byTiling : byTiling.reversed()).orElseThrow();
    assertThat(victim.machine().monitor().value("work_graphs_tiled"))
        .isEqualTo(ofItsHolder ? 1 : 0);
    victim.destroy(true);
    assertThat(finish(order).books().totals().runsPerStep()).isBetween(2.0, 2.3);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5})
  void soDoesItsHoldersOnOtherSeeds(long seed) {
    grid = Graphs.grid(seed, 16);
    aCrashCostsATiledGraphOnlyItsLastFewSeconds(true);
  }

  @Test
  void aGraphStartsAgainPlainIfOneOfItsTilesCannotEnd() {
    Grid troubled = new Grid(1, Fleet.uniform(8));
    BooleanSupplier isUntiled = () -> troubled.world().log().count("work_graphs_untiled") > 0;
    troubled.forEveryHost(host ->
        host.machine()
            .wrap(env ->
                env.withWorkers(
                    new ForwardingWorkers(env.workers()) {
                      @Override
                      public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
                        boolean dies =
                            Objects.requireNonNull(Node.of(order.getTask())).a() == 300
                                && !isUntiled.getAsBoolean();
                        StepReport death =
                            StepReport.newBuilder().setTrouble("the worker died").build();
                        return env.workers()
                            .run(job, order, report -> done.accept(dies ? death : report));
                      }
                    })));
    troubled.start().newResearcher(0).submit(Graphs.rows(Shape.STENCIL, 128, 4, 2), 1);
    assertThat(troubled.finish(3_600_000)).isTrue();
    assertThat(isUntiled.getAsBoolean()).isTrue();
    assertThat(troubled.report("untiled").violations()).isEmpty();
  }

  private Order submit(JobSpec spec, int collusion) {
    grid.world()
        .network()
        .filter((_, _, message) -> {
          loans += message.getWork().getLoan().hasLend() ? 1 : 0;
          givenBack += message.getWork().getLoan().hasGiveBack() ? 1 : 0;
          renewals += message.getWork().getLoan().getRenew().getEntriesCount();
          asks += message.getStealing().hasAsk() ? 1 : 0;
          checks += message.getWork().getCheck().hasRequest() ? 1 : 0;
          return true;
        });
    grid.judgeVotes();
    return grid.newResearcher(0).submit(spec, collusion);
  }

  private Order finish(Order order) {
    assertThat(grid.finish(120_000)).isTrue();
    assertThat(grid.report("graphs").violations()).isEmpty();
    return order;
  }
}
