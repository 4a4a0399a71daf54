package quarry.peer.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.job.Job;
import quarry.model.inputs.InputData;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.SequentialRun;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** One process rewrites for all workers, and nothing that befalls it changes a result. */
@Timeout(180)
class RewriterTest {
  private static final String REWRITING = "rewrite.ClassRewriter ";

  /** The library's initialiser fails, so the load takes a second round. */
  private static final String MAIN =
      """
      import quarry.api.*;
      public record Main() implements Task<String> {
        public Step<String> run() {
          String text = "\\ud800" + new java.util.ArrayList<>(java.util.List.of(1));
          return Step.done(text.isEmpty() ? lib.Library.text() : (int) text.charAt(0) + text.substring(1));
        }
      }
      """;

  private static final String LIBRARY =
      """
      package lib;
      public class Library {
        static class Broken { static final String TEXT = "" + Integer.parseInt("none"); }
        public static String text() { return Broken.TEXT; }
      }
      """;

  @TempDir Path folder;

  @Test
  void twoResearchersWorkersRewriteNothing() throws Exception {
    JobPackage job = withLibrary();
    try (LonePeer peer = loggingPeer(3208)) {
      for (int researcher = 1; researcher <= 2; researcher++) {
        peer.researcher = LonePeer.researcher(researcher);
        assertRunsAsAlone(job, peer.await(start(peer, job)));
      }
      assertThat(workers())
          .hasSize(2)
          .allMatch(it -> classesOf(it).contains("] Main "))
          .noneMatch(it -> classesOf(it).contains(REWRITING));
      assertThat(rewriters(peer)).hasSize(1);
    }
  }

  @Test
  void norDoesOneTranslateWebAssembly() throws Exception {
    JobPackage job;
    try {
      job = example("c/queens.c", "6");
    } catch (RefusedJob e) {
      assumeFalse(e.getMessage().contains("needs clang"), e.getMessage());
      throw e;
    }
    try (LonePeer peer = loggingPeer(3216)) {
      assertThat(peer.valueOf(peer.await(peer.solve(peer.job(job))))).isEqualTo(4L);
      assertThat(classesOf(workers().getFirst()))
          .contains("Code0 ")
          .doesNotContain(REWRITING, "translate.MethodWriter ");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"KILL", "STOP"})
  void aWorkerThatItLeavesWaitingRewritesTheJobItself(String signal) throws Exception {
    JobPackage job = withLibrary();
    try (LonePeer peer = loggingPeer(signal.equals("KILL") ? 3224 : 3232)) {
      peer.await(peer.solve(peer.job(example("Fib.java", "5"))));
      ProcessHandle rewriter = rewriters(peer).getFirst();
      signal("STOP", rewriter);
      CompletableFuture<StepReport> report = start(peer, job);
      pass(peer, 2000);
      assertThat(report).isNotDone();

      signal(signal, rewriter);
      while (rewriter.isAlive()) {
        peer.workers.tick();
        pass(peer, 50);
      }

      assertRunsAsAlone(job, peer.await(report));
      assertThat(classesOf(workers().getFirst())).contains(REWRITING);
    }
  }

  @Test
  void aJarThatItCannotRewriteEndsItAndTheNextJobGetsANewOne() throws Exception {
    JobPackage junk =
        new JobPackage(new byte[100], InputData.NONE, Task.getDefaultInstance(), "", 0);
    JobPackage job = withLibrary();
    try (LonePeer peer = loggingPeer(3240)) {
      peer.await(peer.solve(peer.job(example("Fib.java", "5"))));
      ProcessHandle spoilt = rewriters(peer).getFirst();
      ProcessHandle first = workers().getFirst();

      assertThat(peer.await(start(peer, junk)).getOutcome().getFailure().getMessage())
          .contains("not a jar");
      assertThat(spoilt.isAlive()).isFalse();

      peer.researcher = LonePeer.researcher(1);
      assertRunsAsAlone(job, peer.await(start(peer, job)));
      assertThat(workers())
          .hasSize(2)
          .filteredOn(worker -> !worker.equals(first))
          .noneMatch(worker -> classesOf(worker).contains(REWRITING));
    }
  }

  @Test
  void itIsConfinedAndEndsWithTheLastWorker() throws Exception {
    try (LonePeer peer = loggingPeer(3248)) {
      peer.await(peer.solve(peer.job(example("Fib.java", "5"))));
      ProcessHandle rewriter = rewriters(peer).getFirst();
      assertThat(Path.of("/proc/" + rewriter.pid() + "/status"))
          .content()
          .contains("Seccomp:\t2", "NoNewPrivs:\t1");

      IntStream.rangeClosed(0, ProcessWorkers.IDLE_TICKS).forEach(_ -> peer.workers.tick());
      while (rewriter.isAlive()) {
        peer.workers.tick();
        pass(peer, 50);
      }
      assertThat(workers()).isEmpty();
    }
  }

  private static void assertRunsAsAlone(JobPackage job, StepReport report) throws RefusedJob {
    SequentialRun.Result alone = SequentialRun.run(job, System.err);
    assertThat(report.getOutcome().hasValue()).as("%s", report).isTrue();
    assertThat(report.getOutcome()).isEqualTo(alone.outcome());
    assertThat(report.getFuel()).isEqualTo(alone.fuel());
  }

  private static CompletableFuture<StepReport> start(LonePeer peer, JobPackage code) {
    Job job = peer.job(code);
    return peer.start(job, LonePeer.root(job));
  }

  private LonePeer loggingPeer(int heapMiB) throws IOException {
    return new LonePeer(folder, heapMiB, "-Xlog:class+load:file=" + folder.resolve("loaded-%p"));
  }

  private String classesOf(ProcessHandle worker) {
    return Children.textOf(folder.resolve("loaded-" + worker.pid()));
  }

  private List<ProcessHandle> workers() {
    return Children.with(folder.resolve("loaded-").toString());
  }

  private static List<ProcessHandle> rewriters(LonePeer peer) {
    return Children.with("-Xmx" + peer.workers.heapMib() / 8 + "m", ".SharedRewriter");
  }

  private static void signal(String name, ProcessHandle process) throws Exception {
    new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
  }

  private static void pass(LonePeer peer, long ms) throws InterruptedException {
    long endNanos = System.nanoTime() + 1_000_000 * ms;
    peer.passUntil(() -> System.nanoTime() - endNanos > 0);
  }

  private JobPackage withLibrary() throws Exception {
    Path sources = Files.createDirectories(folder.resolve("job/lib")).getParent();
    Files.writeString(sources.resolve("Main.java"), MAIN);
    Files.writeString(sources.resolve("lib/Library.java"), LIBRARY);
    return JobPackage.prepare(sources, List.of(), List.of(), folder);
  }

  private JobPackage example(String name, String argument) throws Exception {
    Path source = Path.of(System.getProperty("quarry.root"), "examples", name);
    return JobPackage.prepare(source, List.of(argument), List.of(), folder);
  }
}
