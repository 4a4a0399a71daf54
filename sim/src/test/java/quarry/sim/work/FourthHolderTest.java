package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.wire.Message;

/** The first three holders of a root get no checks, on an idle grid. All times are simulated. */
class FourthHolderTest {
  private static final JobSpec JOB = JobSpec.of(Shape.WIDE, 1, 500);

  private final List<Machine> holders = new ArrayList<>();
  private final List<Long> sinceMs = new ArrayList<>();
  private Grid grid;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aFourthComesOnlyOnceTheRootIsOverdueAndEndsTheJob(long seed) {
    grid = new Grid(seed, Fleet.uniform(16)).start();
    grid.world().network().filter(this::passes);
    grid.newResearcher(0).submit(JOB, 1);

    assertThat(grid.finish(120_000)).isTrue();
    assertThat(grid.report("fourth holder").violations()).isEmpty();
    assertThat(holders).hasSizeGreaterThan(3);
    long ageMs = sinceMs.get(2) - sinceMs.getFirst();
    assertThat(sinceMs.get(3) - sinceMs.get(2))
        .as("the third has it for twice its age, where an idle core would come after once that")
        .isBetween(2 * ageMs, 3 * ageMs);
  }

  private boolean passes(Machine from, Machine to, Message message) {
    if (!message.getWork().getCheck().hasRequest() && !message.getWork().getCheck().hasAsk()) {
      return true;
    } else if (!holders.contains(from)) {
      holders.add(from);
      sinceMs.add(grid.world().nowMs());
    }
    return holders.indexOf(from) >= 3;
  }
}
