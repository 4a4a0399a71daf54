package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.kernel.Workers;
import quarry.model.Cuts;
import quarry.model.Values;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.SetUp;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Mix;

/** Open bugs that keep a task or a job waiting with no fault. All times are simulated. */
class KnownWaitsTest {
  /** With even turns on the four cores, the task and its check would take 6 s each. */
  @Test
  @ExpectedToFail(
      value = "a task to the right of long searches gets only trials, on a tenth of a core",
      withExceptions = AssertionError.class)
  void aTrueTaskOfThreeSecondsAmongSevenEndlessOnesGetsItsShare() {
    long longestMs = 0;
    for (int leaf = 0; leaf < 8; leaf++) {
      Grid grid = withEndlessFalseLeaves(Fleet.uniform(4));
      Order order = save(grid, search(8, leaf, 3_000));
      SetUp.require(grid.finish(600_000), "the search ends");
      longestMs = Math.max(longestMs, order.tookMs());
    }

    assertThat(longestMs).isLessThan(20_000);
  }

  @Test
  void idleCoresGetTheTasksOfAnAnyWithinTwoSeconds() {
    assertAllCoresSoonWork(Shape.SEARCH);
  }

  @Test
  void andThoseOfAFirst() {
    assertAllCoresSoonWork(Shape.FIRST);
  }

  @Test
  void asTheyDoThoseOfAPlainTree() {
    assertAllCoresSoonWork(Shape.BINARY);
  }

  /** Only two unlisted peers give cores at a time. One pair may meet by luck, but not all five. */
  @Test
  void aCheckSoonFindsTheOnlyOtherPeerWithCores() {
    assertPairsMeetWithin(5_000);
  }

  @Test
  void itDoesSoInHalfAMinute() {
    assertPairsMeetWithin(30_000);
  }

  private static void assertPairsMeetWithin(long ms) {
    Grid grid = Grid.fast(SetUp.SEED, Fleet.uniform(240));
    List<Host> unlisted = grid.hosts().subList(200, 240);
    unlisted.forEach(it -> it.machine().setSteady(false));
    grid.start().hosts().forEach(it -> it.peer().work().setSlots(0));
    grid.world().runFor(10_000);
    SetUp.require(
        grid.hosts().getFirst().peer().membership().members().all().size() == 200,
        "the casual peers are unlisted");

    for (int i = 0; i < 10; i += 2) {
      List<Host> pair = unlisted.subList(i, i + 2);
      pair.forEach(it -> it.peer().work().setSlots(1));
      save(grid, JobSpec.of(Shape.BINARY, 1, 10).withSalt(i));
      SetUp.require(
          grid.world()
              .runUntil(
                  () -> pair.stream().anyMatch(it -> it.machine().startedSteps() > 0), 120_000),
          "one of the two runs the task");

      assertThat(grid.finish(ms))
          .as("an end %d ms after a task of 10 ms, for pair %d", ms, i / 2)
          .isTrue();
      pair.forEach(it -> it.peer().work().setSlots(0));
    }
  }

  private static void assertAllCoresSoonWork(Shape shape) {
    Fleet fleet = new Fleet(16, 1, 16, 16, 1);
    Grid grid = Grid.fast(SetUp.SEED, fleet).start();
    save(grid, JobSpec.of(shape, 4096, 60_000));
    SetUp.require(grid.world().runUntil(() -> runningSteps(grid) > 0, 10_000), "the job starts");
    grid.world().runFor(2_000);

    assertThat(runningSteps(grid)).isGreaterThanOrEqualTo(fleet.peers() * fleet.maxSlots());
  }

  private static int runningSteps(Grid grid) {
    return grid.hosts().stream().mapToInt(it -> it.machine().runningSteps()).sum();
  }

  private static Order save(Grid grid, JobSpec spec) {
    Order order = grid.newResearcher(0).submit(spec, 1);
    SetUp.require(grid.world().runUntil(order::isSaved, 10_000), "the job is saved");
    return order;
  }

  private static JobSpec search(int leaves, int trueLeaf, int leafMs) {
    long salt =
        LongStream.iterate(0, it -> it + 1)
            .filter(it -> Math.floorMod(Mix.of(it, -1), leaves) == trueLeaf)
            .findFirst()
            .orElseThrow();
    return JobSpec.of(Shape.SEARCH, leaves, leafMs).withSalt(salt);
  }

  private static Grid withEndlessFalseLeaves(Fleet fleet) {
    Grid grid = new Grid(SetUp.SEED, fleet);
    grid.forEveryHost(
        host -> host.machine().wrap(env -> env.withWorkers(endlessIfFalse(env.workers()))));
    return grid.start();
  }

  private static Workers endlessIfFalse(Workers real) {
    return Misconduct.workers(
        real,
        (job, order, done) ->
            real.run(
                job,
                order.toBuilder().setCut(Cuts.after(1)).build(),
                report -> {
                  if (!report.getOutcome().getValue().equals(Values.FALSE)) {
                    done.accept(report);
                  }
                }));
  }
}
