package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Workers;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Node;
import quarry.sim.jobs.Shape;
import quarry.sim.scenarios.Graphs;
import quarry.wire.Failure;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** A graph's leftmost cell throws. Others never end, and a sequential run never starts them. */
final class NeedlessTasksTest {
  private final Grid grid = new Grid(1, Fleet.uniform(8));

  @Test
  void aTiledGraphEndsThoughANeedlessTaskDoesNot() {
    submit(Graphs.rows(Shape.STENCIL, 128, 4, 2), 256, cell -> cell == 257);

    assertThat(grid.finish(60_000)).isTrue();
    assertThat(grid.world().log().count("work_graphs_tiled")).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"COLUMNS, 64, 20, 2", "STENCIL, 128, 6, 2", "COLUMNS, 16, 6, 50"})
  void aGraphEndsThoughNeedlessTasksHoldEveryCore(Shape shape, int width, int rows, int ms) {
    int failing = width * (rows - 1);
    int firstNeedless = shape == Shape.COLUMNS ? width * (rows / 2) : failing;
    submit(
        Graphs.rows(shape, width, rows, ms),
        failing,
        cell -> cell > firstNeedless && cell % width > 0);

    assertThat(grid.finish(60_000)).isTrue();
  }

  private void submit(JobSpec spec, long failing, LongPredicate isEndless) {
    grid.forEveryHost(host ->
        host.machine().wrap(env -> env.withWorkers(buggy(env.workers(), failing, isEndless))));
    grid.start().newResearcher(0).submit(spec, 1);
  }

  private static Workers buggy(Workers workers, long failing, LongPredicate isEndless) {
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
              if (cell == failing) {
                done.accept(report.toBuilder().setOutcome(thrown).build());
              } else if (!isEndless.test(cell)) {
                done.accept(report);
              }
            });
      }
    };
  }
}
