package quarry.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;

class ParallelWorldTest {
  @Test
  void theTraceDoesNotDependOnTheThreads() {
    Report one = onThreads(1);
    assertThat(one.violations()).isEmpty();
    assertThat(one.number("lies_told")).isPositive();
    assertThat(one.number("faults_injected")).isPositive();
    assertThat(onThreads(4).toMap()).isEqualTo(one.toMap());
  }

  @Test
  void aMachineThatTouchesTheWorldIsNamed() {
    World world = World.parallel(7, 1);
    Machine machine = world.addMachine(0);
    machine.boot(_ -> (_, _) -> {});
    machine.env().clock().after(5, () -> world.after(1, () -> {}));
    assertThatThrownBy(() -> world.runFor(10))
        .isInstanceOf(SimulationFailure.class)
        .hasMessageContainingAll("seed 7, at 5 ms", machine.toString(), "Machine.alone");
  }

  /** Which machine is the first to see a credential depends on the threads. */
  @Test
  void theFirstMachineToSeeACredentialPaysNoMoreThanTheNext() {
    World world = World.parallel(1, 3);
    world.setCosts(Costs.MEASURED);
    Machine first = world.addMachine(0);
    Machine next = world.addMachine(0);
    var credential = world.addMachine(0).identity().credential();

    first.env().trust().signatures().identify(credential);
    next.env().trust().signatures().identify(credential);

    assertThat(first.thread().totalUs()).isEqualTo(next.thread().totalUs());
  }

  private static Report onThreads(int threads) {
    try (ForkJoinPool pool = new ForkJoinPool(threads)) {
      return pool.submit(ParallelWorldTest::play).join();
    }
  }

  private static Report play() {
    Grid grid = new Grid(World.parallel(1, 60), Fleet.volunteers(60));
    Cast.alone(grid.hosts().getFirst(), Lie.ALWAYS_WRONG, 0);
    grid.start();
    Faults faults = new Faults(grid);
    faults.churn(20);
    faults.later(2000, () -> faults.replace(grid.hosts().get(1), true));
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1000, 500), 1);
    grid.world().runFor(5000);
    faults.heal();
    grid.finish(600_000);
    return grid.report("test");
  }
}
