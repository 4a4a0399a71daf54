package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.search.Memory;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * A worker's table spares it calls, so a step's total fuel depends on that worker's secret and
 * past. That total must never decide an outcome or a vote.
 */
class TableFuelTest {
  private static final int WORKERS = 4;

  @ParameterizedTest
  @CsvSource({"Perft, 9", "Score, 5 4 -"})
  void theLimitOnFuelFallsAtOneUnitWhateverTheTableHolds(String example, String args)
      throws Exception {
    JobPackage job = example(example, args);
    TestJobs.with(
        TestJobs.load(job),
        program -> {
          long failing = 0;
          long enough = Caller.POLL_FUEL;
          while (enough - failing > 1) {
            long limit = (failing + enough) / 2;
            boolean ends = run(newWorker(program), job, limit).outcome().hasValue();
            failing = ends ? failing : limit;
            enough = ends ? limit : enough;
          }
          SequentialRun.Result value = run(newWorker(program), job, enough);
          Outcome failure = run(newWorker(program), job, failing).outcome();
          assertThat(value.outcome().hasValue()).isTrue();
          assertThat(failure.getFailure().getMessage()).startsWith("one task ran for more than");
          for (int i = 0; i < WORKERS; i++) {
            Program ending = newWorker(program);
            Program stopping = newWorker(program);
            for (int time = 0; time < 2; time++) {
              assertThat(run(ending, job, enough).outcome()).isEqualTo(value.outcome());
              assertThat(run(stopping, job, failing).outcome()).isEqualTo(failure);
            }
            assertThat(run(ending, job, enough).fuel()).isLessThan(value.fuel() / 2);
          }
          return value;
        });
  }

  @ParameterizedTest
  @CsvSource({"Perft, 9", "Score, 5 4 -"})
  void checkersWithEmptyTablesConfirmAHostThatKnewTheAnswer(String example, String args)
      throws Exception {
    JobPackage job = example(example, args);
    TestJobs.with(
        TestJobs.load(job),
        program -> {
          long searchFuel = run(program, job, Limits.STANDARD.taskFuel()).fuel();
          Walk walk = new Walk();
          long claimedFuel = 0;
          for (var task = job.root(); task != null; task = walk.next()) {
            StepReport hosted = TestHost.step(program, task, Limits.STANDARD);
            StepOrder.Builder check =
                TestHost.order(task).setCut(hosted.getCut()).setMaxFuel(hosted.getFuel());
            assertThat(Stream.generate(() -> newWorker(program)).limit(WORKERS))
                .map(checker -> resultOf(TestHost.run(checker, check, () -> 0).getFirst()))
                .containsOnly(resultOf(hosted));
            claimedFuel += hosted.getFuel();
            walk.take(hosted);
          }
          assertThat(claimedFuel).isLessThan(searchFuel / 2);
          return walk;
        });
  }

  private static JobPackage example(String name, String args) throws Exception {
    return TestJobs.prepare(TestJobs.ROOT.resolve("examples/" + name + ".java"), args.split(" "));
  }

  private static SequentialRun.Result run(Program worker, JobPackage job, long taskFuel) {
    return SequentialRun.run(
        worker, job.root(), new Limits(Long.MAX_VALUE, taskFuel), TestJobs.SILENT);
  }

  private static Program newWorker(Program program) {
    return program.with(new Memory());
  }

  private static Object resultOf(StepReport report) {
    return List.of(report.getResultCase(), report.getOutcome(), report.getGraph());
  }
}
