package quarry.peer.workers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.blobs.Chunks;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.model.Hash;
import quarry.model.Join;
import quarry.runtime.codec.PlainValues;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.wire.Blob;
import quarry.wire.Outcome;
import quarry.wire.StepReport;
import quarry.wire.Submission;
import quarry.wire.Task;

/** Real worker processes. The test's thread plays the peer's. */
@Timeout(120)
class ProcessWorkersTest {
  private static final String SOURCE =
      """
      import java.math.*;
      import java.util.*;
      import quarry.api.*;
      public record Job(String name, long n) implements Task<Object> {
        public Step<Object> run() {
          System.out.println("printing must not reach the pipe");
          if (name.equals("spawn")) return Step.forward(new Job("spin", n));
          if (name.equals("spawnStuck")) return Step.forward(new Job("stuck", n));
          if (name.equals("lists")) {
            List<Object> a = List.of(1), b = List.of(1);
            for (int i = 0; i < n; i++) { a = List.of(a, a); b = List.of(b, b); }
            System.out.println(a.equals(b));
          }
          if (name.equals("collide")) {
            int[] calls = {0};
            Set<Object> set = new HashSet<>();
            for (int i = 0; i < n; i++) set.add(new Object() {
              public int hashCode() { return 1; }
              public boolean equals(Object other) { return ++calls[0] < 0; }
            });
            for (Object key : set) set.contains(key);
            List<Object> keys = new ArrayList<>(set);
            for (int i = 0; i < n; i += 2) set.remove(keys.get(i));
            return Step.done(calls[0]);
          }
          if (name.equals("stuck")) {
            Random random = new Random(1);
            return Step.done(new BigInteger((int) n, random).gcd(new BigInteger((int) n, random)));
          }
          if (name.equals("input")) return Step.done(Inputs.bytes("data").getInt((int) n));
          List<long[]> kept = new ArrayList<>();
          while (name.equals("hog")) kept.add(new long[1 << 20]);
          long x = 1;
          for (long i = 0; i < n; i++) x = x * 31 + (x >>> 7);
          return Step.done(x == 0 ? -1 : n);
        }
      }
      """;
  private static final long FOR_EVER = Long.MAX_VALUE;

  private static final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
  private static final Map<ByteString, ByteString> chunks = new HashMap<>();
  private static final ProcessWorkers workers =
      new ProcessWorkers(events::add, chunks::get, new ProcessWorkers.Options(96, List.of()));

  @TempDir static Path folder;

  @AfterAll
  static void close() {
    List<ProcessHandle> running = workerProcesses();
    workers.close();
    running.forEach(worker -> worker.onExit().join());
  }

  private static List<ProcessHandle> workerProcesses() {
    return ProcessHandle.current()
        .children()
        .filter(child -> child.info().commandLine().orElse("").contains("-Xmx96m"))
        .toList();
  }

  private static Job job(String name, long n, Path... inputs) throws Exception {
    Path source = Files.writeString(folder.resolve("Job.java"), SOURCE);
    return job(JobPackage.prepare(source, List.of(name, "" + n), List.of(inputs), folder));
  }

  private static Job job(JobPackage job) {
    Submission.Body.Builder body =
        Submission.Body.newBuilder().setCode(blob("code", job.jar())).setRoot(job.root());
    job.inputs().forEach((name, bytes) -> body.addInputs(blob(name, bytes)));
    Hash id = Job.idOf(body.build());
    return new Job(id, new OwnerId(id), Submission.newBuilder().setBody(body).build());
  }

  private static Blob blob(String name, byte[] bytes) {
    Chunks.Split split = Chunks.split(name, ByteString.copyFrom(bytes));
    split.chunks().forEach(chunk -> chunks.put(Chunks.hash(chunk).bytes(), chunk));
    return split.blob();
  }

  private static CompletableFuture<StepReport> start(Job job, long maxFuel) {
    CompletableFuture<StepReport> report = new CompletableFuture<>();
    workers.run(job, job.body().getRoot(), maxFuel, report::complete);
    return report;
  }

  private static <T> T await(CompletableFuture<T> future) throws InterruptedException {
    while (!future.isDone()) {
      events.take().run();
    }
    return future.join();
  }

  private static Object valueOf(StepReport report) {
    assertThat(report.getOutcome().hasValue()).as("%s", report).isTrue();
    return PlainValues.decode(report.getOutcome().getValue());
  }

  /** Starts every ready task at once, from inside each report's callback. */
  private static void solve(
      Job job, Task task, long maxFuel, List<StepReport> log, Consumer<Outcome> done) {
    workers.run(
        job,
        task,
        maxFuel,
        report -> {
          log.add(report);
          if (!report.hasGraph()) {
            done.accept(report.getOutcome());
            return;
          }
          Join[] join = new Join[1];
          join[0] =
              new Join(
                  report.getGraph(),
                  (vertex, ready) ->
                      solve(
                          job,
                          ready,
                          maxFuel,
                          log,
                          outcome -> {
                            join[0].resolve(vertex, outcome);
                            if (join[0].result() != null) {
                              done.accept(join[0].result());
                            }
                          }));
        });
  }

  private static List<StepReport> solve(Job job, long maxFuel) throws InterruptedException {
    List<StepReport> log = new ArrayList<>();
    CompletableFuture<Outcome> result = new CompletableFuture<>();
    solve(job, job.body().getRoot(), maxFuel, log, result::complete);
    log.add(StepReport.newBuilder().setOutcome(await(result)).build());
    return log;
  }

  @Test
  void aJobTakesTheSameStepsAsInTheSequentialRun() throws Exception {
    Path fib = Path.of(System.getProperty("quarry.root"), "examples/Fib.java");
    JobPackage job = JobPackage.prepare(fib, List.of("29"), List.of(), folder);
    SequentialRun.Result expected = SequentialRun.run(job, System.out);
    List<StepReport> log = solve(job(job), Workers.ANY_FUEL);
    assertThat(valueOf(log.removeLast())).isEqualTo(514_229L);
    assertThat(log).hasSize((int) expected.steps()).hasSizeGreaterThan(1);
    assertThat(log.stream().mapToLong(StepReport::getFuel).sum()).isEqualTo(expected.fuel());
  }

  @Test
  void aBegunStepReportsWhatAFreshOneDoes() throws Exception {
    Job job = job("spawn", 20_000_000);
    List<StepReport> log = solve(job, Workers.ANY_FUEL);
    assertThat(log.getFirst().hasBegun()).isTrue();
    Task begun = log.getFirst().getGraph().getVertices(log.getFirst().getBegun()).getTask();
    CompletableFuture<StepReport> fresh = new CompletableFuture<>();
    workers.run(job, begun, log.get(1).getFuel(), fresh::complete);
    assertThat(await(fresh).toBuilder().clearCpuMicros().build())
        .isEqualTo(log.get(1).toBuilder().clearCpuMicros().build());
    assertThat(valueOf(log.get(1))).isEqualTo(20_000_000L);
  }

  @Test
  void aWorkerSaysHowBusyItIs() throws Exception {
    Job job = job("spin", FOR_EVER);
    Workers.Step step = workers.run(job, job.body().getRoot(), Workers.ANY_FUEL, _ -> {});
    while (workers.busyCores() == 0) {
      events.take().run();
    }
    step.cancel();
    assertThat(workers.busyCores())
        .isBetween(0.0, 1.0 + Runtime.getRuntime().availableProcessors());
  }

  @Test
  void aStepStopsAtItsFuelBoundWhetherFreshOrBegun() throws Exception {
    assertThat(await(start(job("spin", FOR_EVER), 50_000_000)).getOutOfFuel()).isTrue();
    assertThat(solve(job("spawn", FOR_EVER), 50_000_000).get(1).getOutOfFuel()).isTrue();
  }

  @Test
  void cancelledAndUnwantedStepsStopAndAreNotRunAgain() throws Exception {
    Job endless = job("spin", FOR_EVER);
    List<StepReport> heard = new ArrayList<>();
    Workers.Step step = workers.run(endless, endless.body().getRoot(), FOR_EVER, heard::add);
    assertThat(await(start(job("spawn", FOR_EVER), FOR_EVER)).hasBegun()).isTrue();
    step.cancel();
    // Suspects run one at a time, so an endless one ahead of this would block it.
    CompletableFuture<StepReport> hog = start(job("hog", 0), FOR_EVER);
    assertThat(await(hog).hasTrouble()).isTrue();
    assertThat(heard).isEmpty();
  }

  @Test
  void aPausedStepWaitsWhileLongerOnesEndAndThenGivesItsAnswer() throws Exception {
    Job job = job("spin", 100_000_000);
    CompletableFuture<StepReport> report = new CompletableFuture<>();
    Workers.Step step = workers.run(job, job.body().getRoot(), FOR_EVER, report::complete);
    step.setPaused(true);
    await(start(job("spin", 1_000_000_000), FOR_EVER));
    assertThat(report).isNotDone();
    step.setPaused(false);
    assertThat(valueOf(await(report))).isEqualTo(100_000_000L);
  }

  @Test
  void aCancelledStepThatIsStuckInALibraryCallEndsItsWorker() throws Exception {
    assertThat(await(start(job("spawnStuck", 4_000_000), FOR_EVER)).hasBegun()).isTrue();
    for (ProcessHandle worker : workerProcesses()) {
      worker.onExit().join();
    }
    assertThat(valueOf(await(start(job("spin", 5), FOR_EVER)))).isEqualTo(5L);
  }

  @Test
  void aCancelledComparisonOfSharedListsEndsItsWorkerAndTheStepBesideItGoesOn() throws Exception {
    Job lists = job("lists", 80);
    Job innocent = job("spin", 3_000_000_000L);
    await(start(job("spin", 1), FOR_EVER));
    ProcessHandle worker = workerProcesses().getFirst();
    Duration before = cpuTime(worker);
    Workers.Step step = workers.run(lists, lists.body().getRoot(), FOR_EVER, _ -> {});
    while (cpuTime(worker).minus(before).toSeconds() < 2) {
      Optional.ofNullable(events.poll(20, TimeUnit.MILLISECONDS)).ifPresent(Runnable::run);
    }
    CompletableFuture<StepReport> beside = start(innocent, FOR_EVER);
    step.cancel();
    assertThat(valueOf(await(beside))).isEqualTo(3_000_000_000L);
    worker.onExit().join();
  }

  private static Duration cpuTime(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow();
  }

  @Test
  void aJobThatCountsItsEqualsAmongCollidingKeysGetsOneAnswer() throws Exception {
    Job job = job("collide", 300);
    Set<Object> answers = new HashSet<>();
    for (int run = 0; run < 5; run++) {
      answers.add(valueOf(await(start(job, FOR_EVER))));
    }
    assertThat(answers).hasSize(1);
    assertThat(workers.confinement()).containsPattern("seccomp|none on");
  }

  @Test
  void aMemoryHogIsBlamedAndTheStepBesideItIsNot() throws Exception {
    Job hogJob = job("hog", 0);
    CompletableFuture<StepReport> innocent = start(job("spin", 500_000_000), FOR_EVER);
    CompletableFuture<StepReport> hog = start(hogJob, FOR_EVER);
    assertThat(await(hog).getTrouble()).contains("96 MiB of memory");
    assertThat(valueOf(await(innocent))).isEqualTo(500_000_000L);
    assertThat(valueOf(await(start(job("spin", 5), FOR_EVER)))).isEqualTo(5L);
  }

  @Test
  void aStepSurvivesItsWorkerBeingKilled() throws Exception {
    Job job = job("spin", 300_000_000);
    await(start(job("spin", 1), FOR_EVER));
    List<ProcessHandle> running = workerProcesses();
    assertThat(running).isNotEmpty();
    CompletableFuture<StepReport> report = start(job, FOR_EVER);
    running.forEach(ProcessHandle::destroyForcibly);
    assertThat(valueOf(await(report))).isEqualTo(300_000_000L);
  }

  @Test
  void anIdleWorkerEndsAndTheNextStepGetsANewOne() throws Exception {
    await(start(job("spin", 1), FOR_EVER));
    List<ProcessHandle> used = workerProcesses();
    tick(ProcessWorkers.IDLE_TICKS - 1);
    await(start(job("spin", 2), FOR_EVER));
    tick(ProcessWorkers.IDLE_TICKS - 1);
    await(start(job("spin", 3), FOR_EVER));
    assertThat(used).containsAll(workerProcesses());

    List<ProcessHandle> idle = workerProcesses();
    tick(ProcessWorkers.IDLE_TICKS);
    idle.forEach(worker -> worker.onExit().join());
    assertThat(valueOf(await(start(job("spin", 4), FOR_EVER)))).isEqualTo(4L);
  }

  private static void tick(int times) throws InterruptedException {
    for (int i = 0; i < times; i++) {
      workers.tick();
    }
    CompletableFuture<Boolean> handled = new CompletableFuture<>();
    events.add(() -> handled.complete(true));
    await(handled);
  }

  @Test
  void inputsArriveInChunksAndAMissingOneIsTroubleForNow() throws Exception {
    byte[] data = new byte[3 << 20];
    data[(2 << 20) + 1] = 7;
    Job job = job("input", (2 << 20) - 2, Files.write(folder.resolve("data"), data));
    ByteString hash = job.body().getInputs(0).getChunkHashes(2);
    ByteString chunk = chunks.remove(hash);
    assertThat(await(start(job, FOR_EVER)).getTrouble()).contains("not on this machine");
    chunks.put(hash, chunk);
    assertThat(valueOf(await(start(job, FOR_EVER)))).isEqualTo(7);
  }

  @Test
  void codeThatTheSandboxRefusesFailsTheTask() throws Exception {
    JobPackage junk =
        new JobPackage(new byte[100], new TreeMap<>(), Task.getDefaultInstance(), "", 0);
    assertThat(await(start(job(junk), FOR_EVER)).getOutcome().getFailure().getKind())
        .isEqualTo("refused");
  }
}
