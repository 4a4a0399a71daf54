package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.model.Hash;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.SpecimenMessage;

class EarlierKeepersTest {
  @Test
  void aRestartedKeeperAsksNothingThatTheReleaseBeforeCallsMalformed() {
    Grid grid = new Grid(1, Fleet.uniform(8)).start();
    grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 200, 5000), 1);
    grid.world().runFor(10_000);
    List<SpecimenMessage> sent = new ArrayList<>();
    grid.world()
        .network()
        .filter((_, _, message) -> {
          if (message.getWork().hasSpecimen()) {
            sent.add(message.getWork().getSpecimen());
          }
          return true;
        });

    new Faults(grid).crash(grid.hosts().getLast(), false, 1000);
    grid.world().runFor(15_000);

    assertThat(sent).isNotEmpty().allMatch(it -> it.getBasis().size() == Hash.BYTES);
  }
}
