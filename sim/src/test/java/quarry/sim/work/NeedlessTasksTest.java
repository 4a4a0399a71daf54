package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Workers;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.Node;
import quarry.sim.jobs.Shape;
import quarry.sim.scenarios.Graphs;
import quarry.wire.Failure;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** One cell of a stencil throws. The next never ends, and a sequential run never starts it. */
final class NeedlessTasksTest {
  private static final int FAILING_CELL = 256;

  private final Grid grid = new Grid(1, Fleet.uniform(8));

  @BeforeEach
  void submit() {
    grid.forEveryHost(host -> host.machine().wrap(env -> env.withWorkers(buggy(env.workers()))));
    grid.start().newResearcher(0).submit(Graphs.rows(Shape.STENCIL, 128, 4, 2), 1);
  }

  @Test
  void aTiledGraphEndsThoughANeedlessTaskDoesNot() {
    assertThat(grid.finish(3_600_000)).isTrue();
    assertThat(grid.world().log().count("work_graphs_tiled")).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "a tile runs all of its tasks, and is given up only after ten minutes",
      withExceptions = AssertionError.class)
  void itEndsWithinAMinute() {
    assertThat(grid.finish(60_000)).isTrue();
  }

  private static Workers buggy(Workers workers) {
    return new ForwardingWorkers(workers) {
      @Override
      public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
        long cell = Objects.requireNonNull(Node.of(order.getTask())).a();
        Outcome thrown =
            Outcome.newBuilder().setFailure(Failure.newBuilder().setKind("oops")).build();
        return workers.run(
            job,
            order,
            report -> {
              if (cell == FAILING_CELL) {
                done.accept(report.toBuilder().setOutcome(thrown).build());
              } else if (cell != FAILING_CELL + 1) {
                done.accept(report);
              }
            });
      }
    };
  }
}
