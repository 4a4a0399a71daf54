package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.scenarios.Graphs;

/** Trees whose values take longer to store than to make. */
final class RecutTest {
  private static final String RECUT = "work_steps_recut";

  @ParameterizedTest
  @CsvSource({"1, 1, 0", "2, 1, 2", "3, 0, 2", "4, 1, 2", "5, 1, 2", "6, 0, 0"})
  void firstCutsAreTakenBackAndTheJobOutlivesThoseWhoDidIt(long seed, int collusion, int losses) {
    Grid grid = Graphs.grid(seed, 12);
    grid.judgeVotes();
    grid.newResearcher(0).submit(JobSpec.of(Shape.BULKY, 512, 6).withDepth(1), collusion);
    assertThat(grid.world().runUntil(() -> grid.world().log().count(RECUT) >= 2, 10_000)).isTrue();
    grid.world().runFor(20 * seed);
    grid.pick(losses, host -> host.machine().monitor().value(RECUT) > 0)
        .forEach(host -> host.destroy(true));
    finish(grid);
  }

  @Test
  void aLeafThatCostsMoreThanItsValueIsNotRunAgain() {
    Grid grid = Graphs.grid(1, 12);
    grid.newResearcher(0).submit(JobSpec.of(Shape.BULKY, 128, 50).withDepth(1), 1);
    finish(grid);
    assertThat(grid.world().log().count(RECUT)).isZero();
  }

  private static void finish(Grid grid) {
    assertThat(grid.finish(300_000)).isTrue();
    assertThat(grid.report("recut").violations()).isEmpty();
  }
}
