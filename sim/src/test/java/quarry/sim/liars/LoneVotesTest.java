package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** A liar shows its false votes only to the keepers, with items that claim to need no fuel. */
class LoneVotesTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itIsConvicted(long seed) {
    Grid grid = Grid.fast(seed, Fleet.uniform(12));
    Host liar = grid.hosts().getLast();
    Cast.alone(liar, Lie.FALSE_HINTS, 0);
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.WIDE, 60, 20_000), 1);

    assertThat(grid.finish(900_000)).isTrue();
    assertThat(grid.hosts().getFirst().peer().work().lies().convictions())
        .isNotEmpty()
        .allMatch(it -> it.liar().peer().equals(liar.machine().id()));
    assertThat(grid.report("lone votes").violations()).isEmpty();
  }
}
