package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Workers;
import quarry.model.Cuts;
import quarry.model.Values;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Mix;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** An {@code any} of eight searches of an hour each, on four cores. All times are simulated. */
class LongSearchesTest {
  private static final int LEAVES = 1 << 16;

  @Test
  void oneThatIsTrueAtOnceEndsTheJobIfItIsTheFirst() {
    assertEndsSoonIfTrueAtOnce(0);
  }

  @Test
  void andWhereverItStands() {
    for (int search = 1; search < 8; search++) {
      assertEndsSoonIfTrueAtOnce(search);
    }
  }

  /** One core needs 40 s for the leaves up to it. */
  @Test
  void aCoreStillWorksFromTheLeft() {
    assertEndsSoonIfTrueAt(80);
  }

  @Test
  void aTrueTaskGetsACoreThoughAllAreInsideLongCalls() {
    assertEndsAmongLongCalls(10, 120_000);
  }

  @Test
  void soDoesOneThatOutlastsItsFirstTrial() {
    assertEndsAmongLongCalls(3_000, 600_000);
  }

  @Test
  void aHoldersOwnIdleCoresRunItsSpeculativeTasks() {
    Grid grid = new Grid(1, new Fleet(4, 1, 4, 4, 1)).start();
    grid.hosts().stream().skip(1).forEach(host -> host.peer().work().setSlots(0));
    var holder = grid.hosts().getFirst().machine();
    grid.newResearcher(0).submit(JobSpec.of(Shape.SEARCH, 64, 60_000), 1);

    assertThat(grid.world().runUntil(() -> holder.runningSteps() == 4, 4_000)).isTrue();
  }

  /** Each of the eight is a single call, and only the true one ends. */
  private static void assertEndsAmongLongCalls(int trueMs, int limitMs) {
    for (int leaf = 0; leaf < 8; leaf++) {
      JobSpec spec = JobSpec.of(Shape.SEARCH, 8, trueMs).withSalt(saltFor(leaf, 8));
      Grid grid = new Grid(1, Fleet.uniform(4));
      grid.forEveryHost(
          host -> host.machine().wrap(env -> env.withWorkers(endlessIfFalse(env.workers()))));
      grid.start().newResearcher(0).submit(spec, 1);

      assertThat(grid.finish(limitMs)).as("leaf %d", leaf).isTrue();
    }
  }

  /** Its steps make one call each. */
  private static Workers endlessIfFalse(Workers workers) {
    return new ForwardingWorkers(workers) {
      @Override
      public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
        return workers.run(
            job,
            order.toBuilder().setCut(Cuts.after(1)).build(),
            report -> {
              if (!report.getOutcome().getValue().equals(Values.FALSE)) {
                done.accept(report);
              }
            });
      }
    };
  }

  private static long saltFor(int trueLeaf, int leaves) {
    return LongStream.iterate(0, it -> it + 1)
        .filter(it -> Math.floorMod(Mix.of(it, -1), leaves) == trueLeaf)
        .findFirst()
        .orElseThrow();
  }

  private static void assertEndsSoonIfTrueAtOnce(int search) {
    assertEndsSoonIfTrueAt(search * LEAVES / 8);
  }

  private static void assertEndsSoonIfTrueAt(int leaf) {
    long salt = saltFor(leaf, LEAVES);
    Grid grid = new Grid(1, Fleet.uniform(4)).start();
    grid.newResearcher(0).submit(JobSpec.of(Shape.SEARCH, LEAVES, 500).withSalt(salt), 1);

    assertThat(grid.finish(60_000)).as("leaf %d", leaf).isTrue();
  }
}
