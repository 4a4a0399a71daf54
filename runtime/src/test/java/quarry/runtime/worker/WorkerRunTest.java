package quarry.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.runtime.engine.Walk;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.sandbox.StepThread;
import quarry.wire.FromWorker;
import quarry.wire.Task;
import quarry.wire.ToWorker;

/** What a worker does with one order, if the peer says nothing more. */
class WorkerRunTest {
  private static List<FromWorker.Report> reports(JobPackage job, long maxFuel) throws Exception {
    return reports(job, ToWorker.Run.newBuilder().setTask(job.root()).setMaxFuel(maxFuel).build());
  }

  private static List<FromWorker.Report> reports(JobPackage job, ToWorker.Run order)
      throws Exception {
    ToWorker.File jar = ToWorker.File.newBuilder().setSize(job.jar().length).build();
    PipedProgram program =
        new PipedProgram(ToWorker.Define.newBuilder().addFiles(jar).build(), _ -> {});
    program.deliver(ByteString.copyFrom(job.jar()));
    List<FromWorker.Report> reports = new ArrayList<>();
    WorkerRun run =
        new WorkerRun(order, program, sent -> reports.addAll(sent.getReports().getReportsList()));
    Thread thread = new StepThread(run::run, "step");
    thread.start();
    thread.join();
    return reports;
  }

  private static JobPackage tree() throws Exception {
    return TestJobs.prepare(TestJobs.ROOT.resolve("examples/Tree.java"), "binary", "8", "15");
  }

  @Test
  void itRunsTheWholeSubtreeInTheStepsOfTheSequentialRun() throws Exception {
    SequentialRun.Result expected = SequentialRun.run(tree(), TestJobs.SILENT);
    List<FromWorker.Report> reports = reports(tree(), expected.fuel());
    assertThat(reports).hasSize((int) expected.steps()).hasSizeGreaterThan(8);
    FromWorker.Report last = reports.removeLast();
    assertThat(last.getReport().getOutcome()).isEqualTo(expected.outcome());
    assertThat(last.hasNext()).isFalse();
    assertThat(last.getNextMaxFuel()).isZero();
    assertThat(reports).allMatch(report -> report.hasNext() != report.getReport().hasBegun());
  }

  @Test
  void aBoundOnFuelHoldsForAllItsStepsTogether() throws Exception {
    long fuel = SequentialRun.run(tree(), TestJobs.SILENT).fuel();
    FromWorker.Report last = reports(tree(), fuel / 2).getLast();
    assertThat(last.getReport().getOutOfFuel()).isTrue();
    assertThat(last.hasNext()).isFalse();
  }

  private static JobPackage factor() throws Exception {
    return TestJobs.prepare(TestJobs.ROOT.resolve("examples/Factor.java"), "4", "30");
  }

  @Test
  void aCheckerDoesNotGoOnToSolve() throws Exception {
    List<FromWorker.Report> reports = reports(factor(), Long.MAX_VALUE - 1);
    assertThat(reports).singleElement().matches(it -> it.getReport().hasGraph() && !it.hasNext());
  }

  @Test
  void itGoesOnWithLaterChecksAndJudgesEachAlone() throws Exception {
    List<Task> checks =
        reports(factor(), Long.MAX_VALUE).stream()
            .map(FromWorker.Report::getNext)
            .filter(Walk::checks)
            .toList();
    assertThat(checks).hasSize(4);
    Task forged = checks.get(1).toBuilder().setInput(checks.get(0).getInput()).build();
    List<Task> later = List.of(forged, checks.get(2), checks.get(3));
    ToWorker.Run.Builder order = ToWorker.Run.newBuilder().setTask(checks.get(0));
    long bound = 1L << 40;
    List<FromWorker.Report> reports =
        reports(factor(), order.setMaxFuel(bound).addAllLater(later).build());
    assertThat(reports)
        .extracting(it -> it.getReport().getVouched())
        .containsExactly(true, false, true, true);
    assertThat(reports.subList(0, 3)).extracting(FromWorker.Report::getNext).isEqualTo(later);
    assertThat(bound - reports.getLast().getNextMaxFuel())
        .isEqualTo(reports.stream().mapToLong(it -> it.getReport().getFuel()).sum());
  }

  @Test
  void itStopsRatherThanGatherLargeValues() throws Exception {
    String source =
        """
        public record Job(int n) implements Task<Object> {
          public Step<Object> run() {
            if (n < 0) return Step.done("x".repeat(400_000));
            return Step.all(n, i -> new Job(-1)).then(all -> Step.done(all.size()));
          }
        }
        """;
    List<FromWorker.Report> reports = reports(TestJobs.source(source, "8"), Long.MAX_VALUE);
    assertThat(reports).hasSizeBetween(2, 4);
    assertThat(reports.getLast().hasNext()).isFalse();
  }
}
