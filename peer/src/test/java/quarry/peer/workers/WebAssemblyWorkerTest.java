package quarry.peer.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.RefusedJob;
import quarry.wire.StepReport;

@Timeout(300)
class WebAssemblyWorkerTest {
  private static final Path ROOT = Path.of(System.getProperty("quarry.root"));

  @TempDir static Path cache;
  private static Path model;

  @TempDir Path folder;

  @BeforeAll
  static void compile() throws Exception {
    try {
      model =
          Files.write(
              cache.resolve("model.wasm"), job(ROOT.resolve("wasm/src/test/jobs/model.c")).jar());
    } catch (RefusedJob e) {
      assumeFalse(e.getMessage().contains("needs clang"), e.getMessage());
      throw e;
    }
  }

  private static JobPackage job(Path source, String... args) throws Exception {
    return JobPackage.prepare(source, List.of(args), List.of(), cache);
  }

  @Test
  void aCheckerRepeatsEachStepWhereverItWasCut() throws Exception {
    try (LonePeer peer = new LonePeer(folder, 211)) {
      Job job = peer.job(job(ROOT.resolve("examples/c/queens.c"), "14"));
      assertThat(peer.valueOf(peer.await(peer.solve(job)))).isEqualTo(365_596L);
      assertThat(peer.log).anyMatch(ran -> ran.report().hasGraph());
      for (LonePeer.Ran ran : peer.log) {
        peer.check(job, ran);
      }
    }
  }

  @Test
  void badModulesLeaveTheWorkerAndItsOtherJobsAlone() throws Exception {
    try (LonePeer peer = new LonePeer(folder, 213)) {
      Job endless = peer.job(job(model, "spin"));
      Workers.Step spinning = peer.workers.run(endless, LonePeer.root(endless), _ -> {});
      var neighbour = peer.solve(peer.job(job(ROOT.resolve("examples/Queens.java"), "13")));
      assertThat(peer.valueOf(peer.await(neighbour))).isEqualTo(73_712L);
      List<ProcessHandle> before = peer.processes();
      spinning.cancel();

      for (String args : List.of("stray 2", "stack", "nest 9999999", "file", "exit 1")) {
        StepReport report = peer.await(peer.solve(peer.job(job(model, args.split(" ")))));
        assertThat(report.getOutcome().getFailure().getKind()).as(args).isIn("trap", "failed");
      }
      JobPackage whole = job(model, "all", "100");
      JobPackage cut =
          new JobPackage(Arrays.copyOf(whole.jar(), 999), whole.inputs(), whole.root(), "", 0);
      assertThat(peer.await(peer.solve(peer.job(cut))).getOutcome().getFailure().getKind())
          .isEqualTo("refused");

      assertThat(peer.valueOf(peer.await(peer.solve(peer.job(whole))))).isEqualTo(104_950L);
      assertThat(peer.processes()).hasSize(1).isEqualTo(before);
    }
  }

  @Test
  void aModuleThatFillsTheHeapIsTroubleAndNoOutcome() throws Exception {
    try (LonePeer peer = new LonePeer(folder, 215)) {
      var neighbour = peer.solve(peer.job(job(ROOT.resolve("examples/c/queens.c"), "14")));
      StepReport greedy = peer.await(peer.solve(peer.job(job(model, "grow", "8000"))));
      assertThat(greedy.getTrouble()).contains("needs more than the 215 MiB");
      assertThat(peer.valueOf(peer.await(neighbour))).isEqualTo(365_596L);
    }
  }
}
