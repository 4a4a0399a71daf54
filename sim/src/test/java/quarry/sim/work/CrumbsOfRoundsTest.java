package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.Shape;
import quarry.sim.scenarios.Graphs;

/** The few short tasks of each round that the holder of all rounds runs itself. */
final class CrumbsOfRoundsTest {
  private long longestItemMicros;

  @ParameterizedTest
  @EnumSource(names = {"ROUNDS", "WIDE_ROUNDS"})
  void theyAreNotLeftForOneLongCheck(Shape shape) {
    Grid grid = Graphs.grid(1, 16);
    grid.world()
        .network()
        .filter((_, _, message) -> {
          for (var entry : message.getWork().getCheck().getRequest().getEntriesList()) {
            longestItemMicros = Math.max(longestItemMicros, entry.getItem().getCpuMicros());
          }
          return true;
        });
    grid.judgeVotes();
    grid.newResearcher(0).submit(Graphs.rows(shape, 16, 20, 10), 1);
    assertThat(grid.finish(120_000)).isTrue();
    assertThat(grid.report("crumbs").violations()).isEmpty();
    assertThat(longestItemMicros).isBetween(10_000L, 100_000L);
  }
}
