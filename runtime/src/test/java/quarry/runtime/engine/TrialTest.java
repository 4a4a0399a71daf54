package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.wire.Outcome;
import quarry.wire.StepReport;

/** Jobs too deep or too wide for a frontier, with and without a shared task that nothing calls. */
class TrialTest {
  private static final String SOURCE =
      """
      public record Job(String shape, int n, int heavyAt) implements Task<Long> {
        record Idle() implements KIND<Long> {
          public Step<Long> run() { return Step.done(0L); }
        }
        record Leaf(int i, boolean heavy) implements Task<Long> {
          public Step<Long> run() {
            for (int k = 0; heavy && k < 3000; k++) { byte[] fuel = new byte[500_100]; }
            return Step.done(1L * i);
          }
        }
        Leaf leaf(int i) { return new Leaf(i, i == heavyAt); }
        static Step<Long> fold(List<Long> values) {
          long sum = 0;
          for (long value : values) sum = 31 * sum + value;
          return Step.done(sum);
        }
        public Step<Long> run() {
          if (n == 0) return Step.done(7L);
          if (shape.equals("deep")) {
            return Step.all(List.<Task<Long>>of(new Job(shape, n - 1, heavyAt), leaf(n)))
                .then(Job::fold);
          }
          List<Step<Long>> steps = new ArrayList<>();
          for (int i = 0; i < n; i++) steps.add(Step.forward(leaf(i)));
          return Step.allOf(steps).then(Job::fold);
        }
      }
      """;

  private record Run(List<StepReport> steps, Outcome outcome, SequentialRun.Result alone) {}

  /** Every step is checked on two other workers. */
  private static Run run(String kind, String shape, int n, int heavyAt) throws Exception {
    JobPackage job = TestJobs.source(SOURCE.replace("KIND", kind), shape, "" + n, "" + heavyAt);
    return TestJobs.with(
        TestJobs.load(job),
        program -> {
          List<StepReport> steps = new ArrayList<>();
          Crowd crowd = new Crowd(program, 1, 1000).withoutLiars();
          crowd.watcher = (_, report) -> steps.add(report);
          return new Run(
              steps,
              crowd.solve(job.root()),
              SequentialRun.run(program, job.root(), Limits.STANDARD, TestJobs.SILENT));
        });
  }

  @ParameterizedTest
  @CsvSource({
    "Task, deep, 99000, 297001",
    "SharedTask, deep, 99000, 297001",
    "Task, wide, 90000, 90002",
    "SharedTask, wide, 90000, 90002"
  })
  void tinyTasksAreOneStep(String kind, String shape, int n, long tasks) throws Exception {
    Run run = run(kind, shape, n, -1);
    assertThat(run.steps.size()).isOne();
    assertThat(run.outcome).isEqualTo(run.alone.outcome());
    assertThat(run.steps.getFirst().getTasks()).isEqualTo(tasks);
    assertThat(run.alone.tasks()).isEqualTo(tasks);
  }

  @ParameterizedTest
  @CsvSource({
    "Task, deep, 800, 2401",
    "SharedTask, deep, 800, 2401",
    "Task, wide, 12000, 12002",
    "SharedTask, wide, 12000, 12002"
  })
  void aLongTaskSendsTheStepBackToItsCut(String kind, String shape, int n, long tasks)
      throws Exception {
    Run run = run(kind, shape, n, 1);
    assertThat(run.steps.getFirst().hasGraph()).isTrue();
    assertThat(run.outcome).isEqualTo(run.alone.outcome());
    assertThat(run.steps.stream().mapToLong(StepReport::getTasks).sum()).isEqualTo(tasks);
  }
}
