package quarry.sim.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.core.identity.Signer;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.model.Join;
import quarry.sim.world.Machine;
import quarry.sim.world.World;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Submission;
import quarry.wire.Task;

class SyntheticJobsTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private long tasksRun;
  private int deepest;
  private boolean eager = true;

  /** Runs steps through Join, as a host does, but takes ready tasks in a random order. */
  private Outcome solve(Task task) {
    StepOrder.Builder order = StepOrder.newBuilder().setTask(task);
    StepReport report = MacroStep.run(order.build(), 1, eager ? 0 : Long.MAX_VALUE).report();
    order.setCut(report.getCut()).setMaxFuel(report.getFuel());
    assertThat(MacroStep.run(order.build(), 3, 0).report())
        .as("its check")
        .isEqualTo(report.toBuilder().clearBegun().build());
    tasksRun += report.getTasks();
    deepest = Math.max(deepest, task.getDepth());
    if (report.hasOutcome()) {
      return report.getOutcome();
    }
    record Ready(int vertex, Task task) {}
    List<Ready> ready = new ArrayList<>();
    Join join = new Join(report.getGraph(), (v, next) -> ready.add(new Ready(v, next)));
    if (report.hasBegun()) {
      assertThat(ready.getFirst().vertex()).isEqualTo(report.getBegun());
    }
    while (join.result() == null) {
      Ready next = ready.remove(random.nextInt(ready.size()));
      join.resolve(next.vertex(), solve(next.task()));
    }
    return join.result();
  }

  @ParameterizedTest
  @EnumSource(Shape.class)
  void stepsInAnyOrderAgreeWithTheOracle(Shape shape) {
    for (int salt = 0; salt < 30; salt++) {
      eager = salt % 2 == 0;
      int leaves = salt == 0 ? 1 : random.nextInt(2, 400);
      JobSpec spec =
          JobSpec.of(shape, leaves, salt % 3).withTailUpToMs(salt % 3 * 50).withSalt(salt);
      Outcome outcome = solve(spec.root());
      assertThat(outcome).as("%s", spec).isEqualTo(Oracle.outcomeOf(spec.root()));
      assertThat(outcome.toBuilder().clearPayloads().build()).isEqualTo(spec.answer().outcome());
    }
  }

  @Test
  void theOracleKnowsWhatABalancedTreeCosts() {
    JobSpec spec = JobSpec.of(Shape.BINARY, 1024, 50);
    Oracle.Answer answer = spec.answer();
    solve(spec.root());
    assertThat(answer.tasks()).isEqualTo(1024 + 2 * 1023).isEqualTo(tasksRun);
    assertThat(answer.cpuUs()).isEqualTo(1024 * 50_000 + 2 * 1023 * 2).isEqualTo(answer.proofUs());
    assertThat(answer.criticalPathUs()).isEqualTo(50_000 + 2 * 10 * 2);
  }

  @Test
  void searchesAndCheckedJobsHaveCheapProofs() {
    assertThat(JobSpec.of(Shape.SEARCH, 1000, 50).answer().proofUs()).isBetween(50_000L, 51_000L);
    assertThat(JobSpec.of(Shape.CHECKED, 1000, 50).answer().proofUs())
        .isBetween(500_000L, 510_000L);
  }

  @Test
  void aSkewedTreeIsAsDeepAsAsked() {
    solve(JobSpec.of(Shape.SKEWED, 5000, 50).root());
    assertThat(deepest).isEqualTo(40);
  }

  @Test
  void aFailureCarriesItsPath() {
    Outcome outcome = solve(JobSpec.of(Shape.FAILING, 8, 50).root());
    assertThat(outcome.getFailure().getPathList()).hasSize(4).startsWith("tree[0, 8]");
  }

  @Test
  void workersChargeTimeBySpeedAndKeepTheBooks() {
    World world = new World(1);
    SyntheticEngine engine = new SyntheticEngine();
    world.setEngine(engine);
    Machine machine = world.addMachine(0);
    machine.setSpeed(0.5);
    machine.boot(_ -> (_, _) -> {});
    Signer signer = machine.env().signer();
    StepOrder leaf = StepOrder.newBuilder().setTask(JobSpec.of(Shape.CHAIN, 1, 100).root()).build();
    Submission submission = Job.sign(Submission.Body.newBuilder().setCollusion(1), signer);
    Job job = Job.verify(submission, world.cooperative().signatures());
    Workers workers = machine.env().workers();
    List<StepReport> reports = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      workers.run(job, leaf, reports::add);
    }
    workers.run(job, leaf.toBuilder().setMaxFuel(10_000_000).build(), reports::add);
    world.after(100, workers.run(job, leaf, reports::add)::cancel);
    world.runFor(199);
    assertThat(reports).singleElement().matches(StepReport::hasOutOfFuel);
    world.runFor(2);
    assertThat(reports).hasSize(4).last().returns(200_000L, StepReport::getCpuMicros);
    Books.Totals totals = engine.totals();
    assertThat(totals.abandonedUs()).isBetween(59_000L, 61_000L);
    assertThat(totals)
        .isEqualTo(new Books.Totals(1, 3, 100_000, 100_000, 100_000, totals.abandonedUs()));
  }
}
