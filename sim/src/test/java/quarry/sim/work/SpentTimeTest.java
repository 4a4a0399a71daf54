package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.client.Answer;
import quarry.core.client.JobStatus;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Message;
import quarry.wire.Progress;

/** What keepers say of a job's CPU time and waits, against what the simulated workers did. */
class SpentTimeTest {
  private static final int PEERS = 8;

  enum Fault {
    NONE,
    PAUSE,
    CRASH,
    SLEEP;

    void strike(Faults faults, Host host) {
      switch (this) {
        case NONE -> {}
        case PAUSE -> faults.withdrawCores(host, 0, 15_000);
        case CRASH -> faults.crash(host, true, 1_000);
        case SLEEP -> faults.suspend(host, 8_000);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, BINARY, 1, 120000", "PAUSE, BINARY, 1, 120000", "CRASH, BINARY, 1, 120000",
    "NONE, BINARY, 1024, 200", "PAUSE, SKEWED, 1024, 200", "CRASH, BINARY, 1024, 200",
    "SLEEP, WIDE, 1024, 200", "PAUSE, WIDE, 24, 20000", "CRASH, WIDE, 24, 20000"
  })
  void theCpuTimeIsWhatTheWorkersUsed(Fault fault, Shape shape, int leaves, int leafMs) {
    for (int seed = 1; seed <= 3; seed++) {
      assertTrueTotalAfter(fault, JobSpec.of(shape, leaves, leafMs), seed);
    }
  }

  /** About one seed in a hundred shows it, and which ones changes with the order of events. */
  @Test
  @ExpectedToFail(
      value = "see journal/bugs/spent-time-lost-in-hand-overs.md",
      withExceptions = AssertionError.class)
  void alsoHoweverOftenALongRootChangesHands() {
    for (int seed = 119; seed < 800; seed++) {
      assertTrueTotalAfter(Fault.CRASH, JobSpec.of(Shape.BINARY, 1, 120_000), seed);
    }
  }

  private static void assertTrueTotalAfter(Fault fault, JobSpec spec, int seed) {
    Grid grid = new Grid(seed, Fleet.uniform(PEERS)).start();
    Order order = grid.newResearcher(0).submit(spec, 1);
    grid.world().runFor(15_000);
    for (Host host : grid.hosts()) {
      fault.strike(new Faults(grid), host);
      grid.world().runFor(4_000);
    }
    assertTrueTotal(grid, order);
  }

  @ParameterizedTest
  @CsvSource({"BINARY, 0", "BINARY, 1", "WIDE, 1", "ROUNDS, 1"})
  void itClimbsManyLoansWhilePeersComeAndGo(Shape shape, int collusion) {
    Grid grid = new Grid(1, Fleet.uniform(64)).start();
    JobSpec spec = JobSpec.of(shape, 4096, 500);
    Order order =
        grid.newResearcher(0).submit(shape == Shape.ROUNDS ? spec.withDepth(16) : spec, collusion);
    Faults faults = new Faults(grid);
    for (Host host : grid.pick(8, _ -> true)) {
      grid.world().runFor(4_000);
      faults.crash(host, true, 20_000);
    }
    assertTrueTotal(grid, order);
  }

  /** The simulator's other liars send no counts. */
  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, Long.MIN_VALUE, -1})
  void falseCountsOverflowNoTotal(long micros) {
    Grid grid = new Grid(1, Fleet.uniform(PEERS));
    AtomicInteger lies = new AtomicInteger();
    grid.hosts()
        .getLast()
        .machine()
        .wrap(env ->
            env.withNetwork(
                env.network()
                    .sendingBy((to, truth) -> {
                      Message told = withCounts(truth, micros);
                      lies.addAndGet(told.equals(truth) ? 0 : 1);
                      env.network().send(to, told);
                    })));
    Order order = grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1024, 200), 1);

    assertThat(grid.finish(120_000)).isTrue();
    assertThat(lies).hasValueGreaterThan(10);
    assertThat(grid.report("counts").violations()).isEmpty();
    assertThat(order.chain().account().getProgress().getSpentMicros()).isBetween(1L, 1L << 55);
  }

  @Test
  void aLongTasksTimeShowsWhileItRuns() {
    Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1, 120_000), 1);
    grid.world().runFor(60_000);
    assertThat(progress(grid, order).getSpentMicros()).isGreaterThan(50_000_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000})
  void theTimeWithoutACoreIsCounted(int afterMs) {
    Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 512, 200), 1);
    grid.world().runFor(afterMs);
    grid.hosts().forEach(host -> new Faults(grid).withdrawCores(host, 0, 480_000));
    assertThat(grid.finish(900_000)).isTrue();
    assertThat(order.chain().account().getProgress().getCorelessMs())
        .isBetween(470_000L, order.tookMs());
  }

  @ParameterizedTest
  @CsvSource({
    "alone, ''",
    "rival, other researchers' shares take",
    "sibling, its owner's other jobs",
    "paused, of the 8 peers online are paused"
  })
  void aSlowJobSaysWhy(String cause, String words) {
    Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
    var researcher = grid.newResearcher(0);
    JobSpec spec = JobSpec.of(Shape.BINARY, 4096, 200);
    Order order = researcher.submit(spec, 1);
    switch (cause) {
      case "rival" -> grid.newResearcher(0).submit(spec, 1);
      case "sibling" -> researcher.submit(spec, 1);
      case "paused" ->
          grid.hosts().stream().limit(4).forEach(host -> host.peer().work().setSlots(0));
      default -> {}
    }
    grid.world().runFor(30_000);
    List<String> reasons = new ArrayList<>();
    for (int poll = 0; poll < 20; poll++) {
      grid.world().runFor(2_000);
      reasons.add(progress(grid, order).getSlowReason());
    }
    assertThat(reasons)
        .filteredOn(it -> words.isEmpty() ? it.isEmpty() : it.contains(words) && !it.contains(";"))
        .as("%s", reasons)
        .hasSizeGreaterThanOrEqualTo(18);
  }

  private static Message withCounts(Message truth, long micros) {
    Message.Builder told = truth.toBuilder();
    if (truth.hasWork()) {
      told.getWorkBuilder().getSpentBuilderList().forEach(it -> it.setMicros(micros));
      told.getWorkBuilder().getTotalsBuilderList().forEach(it -> it.setMicros(micros));
    }
    return told.build();
  }

  private static void assertTrueTotal(Grid grid, Order order) {
    assertThat(grid.finish(1_800_000)).isTrue();
    // The books have a run that lost only once it is dropped.
    grid.world().runFor(60_000);
    assertThat(order.chain().account().getProgress().getSpentMicros())
        .isCloseTo(order.books().totals().allUs(), withinPercentage(10));
  }

  private static Progress progress(Grid grid, Order order) {
    List<Answer<JobStatus>> answers = new ArrayList<>();
    grid.newResearcher(0).client(List.of()).status(order.id(), answers::add);
    grid.world().runUntil(() -> !answers.isEmpty(), 20_000);
    return ((Answer.Got<JobStatus>) answers.getFirst()).value().progress();
  }
}
