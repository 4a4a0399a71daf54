package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import quarry.core.job.Job;
import quarry.core.kernel.Heap;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Engine;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

class FullHeapsTest {
  @Test
  void aCheckerWithNoRoomForAStepsGraphRefusesAndBlamesNobody() {
    Grid grid = new Grid(1, Fleet.uniform(3));
    grid.world()
        .setEngine((Job job, StepOrder order, double speed, long eagerFromFuel) -> {
          Engine.Step step = grid.engine().step(job, order, speed, eagerFromFuel);
          StepReport.Builder report = step.report().toBuilder();
          if (report.hasGraph()) {
            report.getGraphBuilder().getVerticesBuilder(0).addPath("x".repeat(300_000));
          }
          return new Engine.Step(report.build(), step.begunFuel(), step.ran());
        });
    AtomicInteger refusalsLeft = new AtomicInteger(6);
    Heap heap = (use, _) -> use != Heap.Use.CHECK || refusalsLeft.getAndDecrement() <= 0;
    grid.forEveryHost(host -> host.machine().wrap(env -> env.withHeap(heap)));
    AtomicInteger voteless = new AtomicInteger();
    grid.world()
        .network()
        .filter((_, _, message) -> {
          message.getWork().getCheck().getVerdict().getEntriesList().stream()
              .filter(it -> !it.hasVote())
              .forEach(_ -> voteless.incrementAndGet());
          return true;
        });
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 4, 500), 1);

    assertThat(grid.finish(120_000)).isTrue();
    assertThat(refusalsLeft).hasNegativeValue();
    assertThat(voteless).hasValue(0);
  }
}
