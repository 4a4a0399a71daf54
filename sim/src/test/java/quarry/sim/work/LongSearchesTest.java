package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Mix;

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

  private static void assertEndsSoonIfTrueAtOnce(int search) {
    assertEndsSoonIfTrueAt(search * LEAVES / 8);
  }

  private static void assertEndsSoonIfTrueAt(int leaf) {
    long salt =
        LongStream.iterate(0, it -> it + 1)
            .filter(it -> Math.floorMod(Mix.of(it, -1), LEAVES) == leaf)
            .findFirst()
            .orElseThrow();
    Grid grid = new Grid(1, Fleet.uniform(4)).start();
    grid.newResearcher(0).submit(JobSpec.of(Shape.SEARCH, LEAVES, 500).withSalt(salt), 1);

    assertThat(grid.finish(60_000)).as("leaf %d", leaf).isTrue();
  }
}
