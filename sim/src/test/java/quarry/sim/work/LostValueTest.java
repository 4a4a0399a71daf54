package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Oracle;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.wire.Payload;

/** On a grid of one, the disk spoils a job's value between its making and its sync. */
class LostValueTest {
  private static final JobSpec JOB = JobSpec.of(Shape.BULKY, 4, 100);

  private boolean isSpoilt;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void itIsMadeAgain(long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(1)).start();
    Machine machine = grid.hosts().getFirst().machine();
    Payload value = Oracle.outcomeOf(JOB.root()).getPayloads(0);
    machine.afterEachEvent(() -> {
      if (!isSpoilt && machine.disk().payloads().has(value)) {
        isSpoilt = true;
        machine.disk().payloads().damage(value);
      }
    });
    Order order = grid.newResearcher(0).submit(JOB, 0);

    assertThat(grid.finish(300_000)).as("the job has ended").isTrue();
    assertThat(isSpoilt).isTrue();
    assertThat(order.chain().outcome()).isEqualTo(Oracle.outcomeOf(JOB.root()));
    assertThat(machine.disk().payloads().has(value)).isTrue();
    assertThat(grid.report("lost value").violations()).isEmpty();
  }
}
