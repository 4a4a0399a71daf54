package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.job.Job;
import quarry.model.Cuts;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Node;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Engine;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** Steps that leave graphs of many megabytes. Nobody lies or fails. */
class LargeGraphsTest {
  private Grid grid = new Grid(1, Fleet.uniform(5));

  /** Each graph then also takes a second to make, so that jobs go down side by side. */
  private boolean cutsEveryCall;

  @ParameterizedTest
  @ValueSource(ints = {5, 16})
  void aJobEndsWhateverItsGraphTakes(int mib) {
    pad(Node.Op.ROUND, mib);
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.ROUNDS, 40, 1000).withDepth(1), 1);
    assertThat(grid.finish(60_000)).isTrue();
    assertThat(grid.report("graphs").violations()).isEmpty();
  }

  @Test
  void aJobWhoseGraphsFitNowhereSaysSoAndLeavesOthersTheirShare() {
    pad(Node.Op.SPINE, 16);
    JobSpec deep = JobSpec.of(Shape.SPINE, 200, 400).withDepth(200);
    Order order = grid.start().newResearcher(0).submit(deep, 1);
    grid.world().runFor(60_000);
    assertThat(Polls.reasons(grid, order, 15))
        .isNotEmpty()
        .allMatch(reason -> reason.contains("no memory for the tasks that it spawns"));

    Order other = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 200, 100), 1);
    assertThat(grid.world().runUntil(other::isClosed, 20_000)).isTrue();
    order.cancel();
    assertThat(grid.world().runUntil(order::isClosed, 10_000)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "open graphs are kept only in peers' heaps",
      withExceptions = AssertionError.class)
  void aJobWhoseGraphsFitNowhereEnds() {
    grid = new Grid(1, Fleet.uniform(2));
    pad(Node.Op.SPINE, 16);
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.SPINE, 60, 2000).withDepth(60), 1);
    assertThat(grid.finish(900_000)).isTrue();
  }

  /** Each needs seven of the eight graphs that the peer has room for. */
  @Test
  void jobsThatFitOnlyOneAtATimeAllEnd() {
    grid = new Grid(1, new Fleet(1, 1, 3, 3, 1));
    cutsEveryCall = true;
    pad(Node.Op.SPINE, 16);
    Researcher researcher = grid.start().newResearcher(0);
    for (int salt = 0; salt < 3; salt++) {
      researcher.submit(JobSpec.of(Shape.SPINE, 7, 2000).withDepth(7).withSalt(salt), 0);
    }
    assertThat(grid.finish(1_800_000)).isTrue();
    assertThat(grid.report("graphs").violations()).isEmpty();
  }

  /** The bytes go where only a failure would show them. */
  private void pad(Node.Op op, int mib) {
    String padding = "x".repeat(mib << 20);
    grid.world()
        .setEngine((Job job, StepOrder order, double speed, long eagerFromFuel) -> {
          StepOrder cut = cutsEveryCall ? order.toBuilder().setCut(Cuts.after(1)).build() : order;
          Engine.Step step = grid.engine().step(job, cut, speed, eagerFromFuel);
          StepReport.Builder report = step.report().toBuilder();
          if (report.hasGraph() && Node.of(order.getTask()).op() == op) {
            int last = report.getGraph().getVerticesCount() - 1;
            report.getGraphBuilder().getVerticesBuilder(last).addPath(padding);
            report.setFuel(report.getFuel() + (cutsEveryCall ? 1_000_000 * Engine.FUEL_PER_US : 0));
          }
          return new Engine.Step(report.build(), step.begunFuel(), step.ran());
        });
  }
}
