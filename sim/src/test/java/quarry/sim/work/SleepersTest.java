package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.wire.CheckMessage;
import quarry.wire.Task;

/** What long steps and closed lids cost. All times are simulated. */
class SleepersTest {
  private static final int PEERS = 16;

  @ParameterizedTest
  @EnumSource(names = {"BINARY", "WIDE"})
  void aStepWhoseHostSleepsDuringItsCheckIsKept(Shape shape) {
    Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
    Map<Machine, Task> checked = new HashMap<>();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          for (CheckMessage.Request.Entry entry :
              message.getWork().getCheck().getRequest().getEntriesList()) {
            if (checked.size() < 2
                && !entry.getItem().getUnder().isEmpty()
                && checked.putIfAbsent(from, entry.getItem().getTask()) == null) {
              grid.world().after(2_000, () -> from.pause(Machine.SleepClock.LEAPS));
            }
          }
          return true;
        });
    grid.newResearcher(0).submit(JobSpec.of(shape, 8 * PEERS, 10_000), 1);
    assertThat(grid.finish(600_000)).isTrue();
    assertThat(grid.report("sleepers").violations()).isEmpty();
    assertThat(grid.world().log().count("homes_salvaged")).isPositive();
    assertThat(checked.values())
        .hasSize(2)
        .anyMatch(it -> grid.orders().getFirst().books().runsOf(it) == 2);
  }

  @Test
  void aJobsFirstLongStepsGetNoBackups() {
    Grid grid = new Grid(1, Fleet.uniform(4 * PEERS)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, PEERS, 20_000), 1);
    assertThat(grid.finish(600_000)).isTrue();
    assertThat(order.workOverSequential()).isLessThan(2.05);
  }

  @Test
  void noCheckerAsksAboutAFinishedJob() {
    Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
    grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 8 * PEERS, 2_000), 1);
    assertThat(grid.finish(600_000)).isTrue();
    grid.world().runFor(5_000);
    AtomicInteger asked = new AtomicInteger();
    grid.world()
        .network()
        .filter((_, _, message) -> asked.addAndGet(message.getWork().hasCheck() ? 1 : 0) >= 0);
    grid.world().runFor(10_000);
    assertThat(asked).hasValue(0);
  }
}
