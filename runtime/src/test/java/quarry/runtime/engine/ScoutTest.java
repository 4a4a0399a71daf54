package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.TestJobs;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.search.Memory;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** A search whose best leaf is the last that a walk comes to. */
class ScoutTest {
  /** Each zero costs more than all later ones together, so a walk from the left prunes nothing. */
  private static final String ONES =
      """
      import java.util.*;
      import quarry.api.*;
      public record Ones(int bits) implements Task<Double>, BranchAndBound<Ones.Start> {
        record Start(int left, int cost) {}
        public Step<Double> run() {
          return Step.minimum(this, new Start(bits, 0)).then(best -> Step.done(best.get().cost()));
        }
        public boolean isSolution(Start start) { return start.left == 0; }
        public double bound(Start start) { return start.cost; }
        public List<Start> branches(Start start) {
          int left = start.left - 1;
          return List.of(new Start(left, start.cost + (1 << left)), new Start(left, start.cost));
        }
      }
      """;

  @Test
  void theWorkerThatBeganItFindsThatLeafInItsNextStep() throws Exception {
    JobPackage job = TestJobs.source(ONES, "30");
    Program first = TestJobs.load(job);
    Task search = firstTaskOf(step(first, job.root()));
    StepReport begun = step(first, search);
    Task part = firstTaskOf(begun);

    assertThat(begun.getLead().getRank()).isPositive();
    assertThat(step(first.with(new Memory()), part).getLead().getRank()).isPositive();
    assertThat(step(first, part).getLead().getRank()).isZero();
  }

  /** Any hand-over of its worker's loan may cancel a step. */
  @Test
  void itOutlivesAStepThatIsCancelled() throws Exception {
    JobPackage job = TestJobs.source(ONES, "30");
    Program first = TestJobs.load(job);
    Task part = firstTaskOf(step(first, firstTaskOf(step(first, job.root()))));
    int[] readings = {0};
    LongSupplier cancelling =
        () -> {
          if (++readings[0] == 20) {
            throw new StepStopped(StepStopped.Reason.CANCELLED, "the step was cancelled");
          }
          return 10_000;
        };
    assertThatThrownBy(
            () -> TestJobs.with(first, _ -> TestHost.run(first, TestHost.order(part), cancelling)))
        .hasStackTraceContaining("the step was cancelled");
    assertThat(step(first, part).getLead().getRank()).isZero();
  }

  /** Whether a first step is eager hangs on what its peer has heard within 100 ms. */
  @Test
  void itTakesItsFullShareOnceItsWorkerChecksAnothersPart() throws Exception {
    JobPackage job = TestJobs.source(ONES, "30");
    Program first = TestJobs.load(job);
    Task search = firstTaskOf(step(first, job.root()));
    Task part = firstTaskOf(run(first, TestHost.order(search), 100_000_000));
    StepReport others = run(first.with(new Memory()), TestHost.order(part), 100_000_000);
    run(first, TestHost.order(part).setCut(others.getCut()).setMaxFuel(others.getFuel()), 0);

    // The scout needs some 120 ticks, and an eighth of the first step's time gives it 50.
    assertThat(run(first, TestHost.order(part), 500_000).getLead().getRank()).isZero();
  }

  private static StepReport run(Program worker, StepOrder.Builder order, long tickNanos)
      throws Exception {
    return TestJobs.with(worker, _ -> TestHost.run(worker, order, () -> tickNanos).getFirst());
  }

  private static StepReport step(Program worker, Task task) throws Exception {
    return run(worker, TestHost.order(task).setEager(true), 10_000);
  }

  private static Task firstTaskOf(StepReport report) {
    return report.getGraph().getVerticesList().stream()
        .filter(vertex -> vertex.getKind() == Vertex.Kind.SPAWN)
        .findFirst()
        .orElseThrow()
        .getTask();
  }
}
