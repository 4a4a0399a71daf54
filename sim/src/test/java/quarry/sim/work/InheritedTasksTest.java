package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.StepOrder;

/** A wary step ends a job's passes, and the plain recursion then makes all their calls again. */
class InheritedTasksTest {
  @Test
  void aTaskWhoseHolderHasGoneIsNotTriedWarily() {
    Grid grid = new Grid(1, Fleet.uniform(10));
    List<StepOrder> wary = new ArrayList<>();
    grid.forEveryHost(host ->
        Misconduct.wrapWorkers(
            host,
            env ->
                (job, order, done) -> {
                  if (order.getWary()) {
                    wary.add(order);
                  }
                  return env.workers().run(job, order, done);
                }));
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.WIDE, 20, 20_000), 1);
    // Every peer is then in the middle of a leaf.
    grid.world().runFor(12_000);
    Faults faults = new Faults(grid);
    List.copyOf(grid.hosts().subList(0, 2)).forEach(host -> faults.destroy(host, true));

    assertThat(grid.finish(600_000)).isTrue();
    assertThat(wary).isEmpty();
  }
}
