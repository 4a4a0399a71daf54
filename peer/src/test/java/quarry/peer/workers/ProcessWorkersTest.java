package quarry.peer.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.workers.LonePeer.root;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.model.inputs.InputData;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.wire.Payload;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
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
          if (name.equals("fork")) return pair(new Job("idle", n), new Job("idle", n));
          if (name.equals("forks")) return pair(new Job("idle", n), new Job("fork", n));
          if (name.equals("tests")) {
            System.out.println(java.util.regex.Pattern.compile("a".repeat((int) n * 15_000)) != null);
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
          return Step.done(x == 0 ? -1 : name.equals("idle") ? 0 : n);
        }
        static Step<Object> pair(Job a, Job b) {
          return Step.all(List.of(a, b)).then(both -> Step.done(both));
        }
      }
      """;
  private static final long FOR_EVER = Long.MAX_VALUE;

  @TempDir static Path folder;
  private static LonePeer peer;
  private static ProcessWorkers workers;

  @BeforeAll
  static void open() throws Exception {
    peer = new LonePeer(folder, 96);
    workers = peer.workers;
  }

  @AfterAll
  static void close() {
    peer.close();
  }

  private static Job job(String name, long n, Path... inputs) throws Exception {
    Path source = Files.writeString(folder.resolve("Job.java"), SOURCE);
    return peer.job(JobPackage.prepare(source, List.of(name, "" + n), List.of(inputs), folder));
  }

  private static CompletableFuture<StepReport> start(Job job) {
    return peer.start(job, root(job));
  }

  private static <T> T await(CompletableFuture<T> future) throws InterruptedException {
    return peer.await(future);
  }

  private static Object valueOf(StepReport report) {
    return peer.valueOf(report);
  }

  /** Solves the job, checks each of its steps, and gives their reports. */
  private static List<StepReport> solve(Job job, Object expected) throws InterruptedException {
    peer.log.clear();
    assertThat(valueOf(await(peer.solve(job)))).isEqualTo(expected);
    for (LonePeer.Ran ran : peer.log) {
      peer.check(job, ran);
    }
    return peer.log.stream().map(LonePeer.Ran::report).toList();
  }

  @Test
  void aHurriedJobIsCutAndEachOfItsStepsPassesItsCheck() throws Exception {
    Path fib = Path.of(System.getProperty("quarry.root"), "examples/Fib.java");
    JobPackage job = JobPackage.prepare(fib, List.of("29"), List.of(), folder);
    List<StepReport> log = solve(peer.job(job), 514_229L);
    assertThat(log).hasSizeGreaterThan(1);
    assertThat(log.stream().mapToLong(StepReport::getTasks).sum())
        .isEqualTo(SequentialRun.run(job, System.out).tasks());
  }

  @Test
  void aBegunStepIsKeptAndObeysItsNewOrder() throws Exception {
    List<StepReport> log = solve(job("forks", 50_000_000), List.of(0L, List.of(0L, 0L)));
    assertThat(log).filteredOn(StepReport::hasBegun).isNotEmpty();
  }

  @Test
  void aWorkerThatHasBegunATaskUnaskedCanBeDismissed() throws Exception {
    Job job = job("spawn", FOR_EVER);
    CompletableFuture<StepReport> report = new CompletableFuture<>();
    workers.run(
        job,
        root(job),
        it -> {
          workers.tenants().dismiss(job.owner());
          report.complete(it);
        });
    assertThat(await(report).hasBegun()).isTrue();
    assertThat(workers.tenants().all()).isEmpty();
  }

  @Test
  void aWorkerSaysHowBusyItIs() throws Exception {
    Job job = job("spin", FOR_EVER);
    Workers.Step step = workers.run(job, root(job), _ -> {});
    while (workers.busyCores() == 0) {
      peer.events.take().run();
    }
    step.cancel();
    assertThat(workers.busyCores())
        .isBetween(0.0, 1.0 + Runtime.getRuntime().availableProcessors());
  }

  @Test
  void aCheckStopsAtItsFuelBound() throws Exception {
    Job job = job("spawn", FOR_EVER);
    StepOrder check = root(job).toBuilder().setMaxFuel(50_000_000).build();
    assertThat(await(peer.start(job, check)).getOutOfFuel()).isTrue();
  }

  @Test
  void cancelledAndUnwantedStepsStopAndAreNotRunAgain() throws Exception {
    Job endless = job("spin", FOR_EVER);
    List<StepReport> heard = new ArrayList<>();
    Workers.Step step = workers.run(endless, root(endless), heard::add);
    assertThat(await(start(job("spawn", FOR_EVER))).hasBegun()).isTrue();
    step.cancel();
    // An endless step that was run again would go on trial too, and block this one.
    CompletableFuture<StepReport> hog = start(job("hog", 0));
    assertThat(await(hog).hasTrouble()).isTrue();
    assertThat(heard).isEmpty();
  }

  @Test
  void aPausedStepWaitsWhileLongerOnesEndAndThenGivesItsAnswer() throws Exception {
    // The step has to ask for its code, so it cannot end before the pause arrives.
    Job job = job("spin", 100_000_000, Files.writeString(folder.resolve("paused"), "new"));
    CompletableFuture<StepReport> report = new CompletableFuture<>();
    Workers.Step step = workers.run(job, root(job), report::complete);
    step.setPaused(true);
    await(start(job("spin", 1_000_000_000)));
    assertThat(report).isNotDone();
    step.setPaused(false);
    assertThat(valueOf(await(report))).isEqualTo(100_000_000L);
  }

  @Test
  void aCancelledStepThatIsStuckInALibraryCallEndsItsWorkerOnceNoLongerStepWouldBeLost()
      throws Exception {
    Job job = job("stuck", 4_000_000);
    ProcessHandle worker = sharedWorker();
    Workers.Step longer = runFor(job("spin", FOR_EVER), worker);
    runFor(job, worker).cancel();
    peer.passCpu(worker, 4);
    assertThat(worker.isAlive()).isTrue();
    longer.cancel();
    worker.onExit().get();
    assertThat(valueOf(await(start(job("spin", 5))))).isEqualTo(5L);
  }

  @Test
  void aCancelledCompileOfALongPatternEndsItsWorkerAndTheStepBesideItGoesOn() throws Exception {
    Job tests = job("tests", 80);
    Job innocent = job("spin", 3_000_000_000L);
    ProcessHandle worker = sharedWorker();
    Workers.Step step = runFor(tests, worker);
    CompletableFuture<StepReport> beside = start(innocent);
    step.cancel();
    assertThat(valueOf(await(beside))).isEqualTo(3_000_000_000L);
    worker.onExit().get();
  }

  private static ProcessHandle sharedWorker() throws Exception {
    await(start(job("spin", 1)));
    while (peer.processes().size() > 1) {
      tick(1);
    }
    return peer.processes().getFirst();
  }

  /** Returns once the step is well into its work. */
  private static Workers.Step runFor(Job job, ProcessHandle worker) throws InterruptedException {
    Workers.Step step = workers.run(job, root(job), _ -> {});
    peer.passCpu(worker, 2);
    return step;
  }

  @Test
  void aJobThatCountsItsEqualsAmongCollidingKeysGetsOneAnswer() throws Exception {
    Job job = job("collide", 300);
    Set<Object> answers = new HashSet<>();
    for (int run = 0; run < 5; run++) {
      answers.add(valueOf(await(start(job))));
    }
    assertThat(answers).hasSize(1);
    assertThat(workers.confinement()).containsPattern("seccomp|none on");
  }

  @Test
  void aMemoryHogIsBlamedAndTheStepBesideItIsNot() throws Exception {
    Job hogJob = job("hog", 0);
    CompletableFuture<StepReport> innocent = start(job("spin", 500_000_000));
    CompletableFuture<StepReport> hog = start(hogJob);
    assertThat(await(hog).getTrouble()).contains("96 MiB of memory");
    assertThat(valueOf(await(innocent))).isEqualTo(500_000_000L);
    assertThat(valueOf(await(start(job("spin", 5))))).isEqualTo(5L);
  }

  @Test
  void aStepSurvivesItsWorkerBeingKilled() throws Exception {
    Job job = job("spin", 300_000_000);
    await(start(job("spin", 1)));
    List<ProcessHandle> running = peer.processes();
    assertThat(running).isNotEmpty();
    CompletableFuture<StepReport> report = start(job);
    running.forEach(ProcessHandle::destroyForcibly);
    assertThat(valueOf(await(report))).isEqualTo(300_000_000L);
  }

  @Test
  void anIdleWorkerEndsAndTheNextStepGetsANewOne() throws Exception {
    await(start(job("spin", 1)));
    List<ProcessHandle> used = peer.processes();
    tick(ProcessWorkers.IDLE_TICKS - 1);
    await(start(job("spin", 2)));
    tick(ProcessWorkers.IDLE_TICKS - 1);
    await(start(job("spin", 3)));
    assertThat(used).containsAll(peer.processes());

    List<ProcessHandle> idle = peer.processes();
    tick(ProcessWorkers.IDLE_TICKS);
    peer.passUntil(() -> idle.stream().noneMatch(ProcessHandle::isAlive));
    assertThat(valueOf(await(start(job("spin", 4))))).isEqualTo(4L);
  }

  private static void tick(int times) throws InterruptedException {
    for (int i = 0; i < times; i++) {
      workers.tick();
    }
    CompletableFuture<Boolean> handled = new CompletableFuture<>();
    peer.events.add(() -> handled.complete(true));
    await(handled);
  }

  @Test
  void aStepAsksForTheChunksThatItReadsAndNoOthersAndWaitingCostsNoFuel() throws Exception {
    JobPackage reader = reader("", "Inputs.bytes(\"data\", (2 << 20) - 2, 4).getInt()");
    Job job = peer.withoutInputs(reader, 0);
    List<Payload> awaited = new ArrayList<>();
    StepReport waited = await(startSupplied(job, reader, awaited));
    assertThat(valueOf(waited)).isEqualTo(7);
    assertThat(awaited).filteredOn(it -> it.getSize() > 10_000).hasSize(2);
    assertThat(await(start(job)).getFuel()).isEqualTo(waited.getFuel());
  }

  @Test
  void initialisersThatCatchEverythingSeeNothingOfAStepThatIsCancelledWhileTheyWait()
      throws Exception {
    JobPackage reader =
        reader(
            "static final int N = read(); static int read() { try { return Inputs.bytes(\"data\").getInt((2 << 20) - 2); } catch (Throwable e) { return -1; } }",
            "N");
    Job job = peer.withoutInputs(reader, 0);
    for (int i = 0; i < 2; i++) {
      List<Payload> awaited = new ArrayList<>();
      Workers.Step starved = workers.run(job, root(job), _ -> {});
      starved.supplyFrom((range, _) -> awaited.add(range.getChunk()));
      peer.passUntil(() -> !awaited.isEmpty());
      starved.cancel();
      if (i == 0) {
        workers.forget(job);
      }
    }
    assertThat(valueOf(await(startSupplied(job, reader, new ArrayList<>())))).isEqualTo(7);
  }

  /** A large program is unloaded when any one of its jobs is forgotten. */
  @Test
  void aJobWhoseCodeIsLoadedAgainGetsNoObjectOfTheOldClasses() throws Exception {
    String source =
        """
        import quarry.api.*;
        public record Job() implements Task<Boolean> {
          record Point(long x) {}
          record Find() implements SharedTask<Object> {
            public Step<Object> run() { return Step.done(new Point(1)); }
          }
          public Step<Boolean> run() {
            return Step.forward(new Find()).then(it -> Step.done(it instanceof Point));
          }
        }
        """;
    JobPackage large =
        JobPackage.prepare(
            Files.writeString(folder.resolve("Job.java"), source),
            List.of(),
            List.of(Files.write(folder.resolve("data"), new byte[20 << 20])),
            folder);
    Job job = peer.job(large);
    assertThat(valueOf(await(start(job)))).isEqualTo(true);

    workers.forget(peer.job(large, 1));

    assertThat(valueOf(await(start(job)))).isEqualTo(true);
  }

  /** Its input has 20 MiB that no other test's has, and the number 7 across two chunks. */
  private static JobPackage reader(String members, String value) throws Exception {
    byte[] data = new byte[20 << 20];
    new Random(value.hashCode()).nextBytes(data);
    ByteBuffer.wrap(data).putInt((2 << 20) - 2, 7);
    String source =
        "import quarry.api.*; public record Job() implements Task<Integer> { %s public Step<Integer> run() { return Step.done(%s); } }"
            .formatted(members, value);
    return JobPackage.prepare(
        Files.writeString(folder.resolve("Job.java"), source),
        List.of(),
        List.of(Files.write(folder.resolve("data"), data)),
        folder);
  }

  private static CompletableFuture<StepReport> startSupplied(
      Job job, JobPackage from, List<Payload> awaited) {
    CompletableFuture<StepReport> report = new CompletableFuture<>();
    workers
        .run(job, root(job), report::complete)
        .supplyFrom((range, arrived) -> {
          awaited.add(range.getChunk());
          ByteString chunk = from.inputs().read(range.getChunk());
          if (range.getSize() == 0) {
            peer.store(chunk);
          }
          arrived.accept(chunk.substring(range.getOffset(), range.getOffset() + range.getSize()));
        });
    return report;
  }

  @Test
  void aJobThatWasPreparedNeedsNothingMoreFromTheDisk() throws Exception {
    // An earlier test may have ended the worker, and only a live one can be prepared.
    sharedWorker();
    Job job = job("spin", 9, Files.writeString(folder.resolve("unread"), "a program of its own"));
    long checks = peer.payloads.checks();
    workers.prepare(job);
    // Each read of the code is checked: the worker's, and then the rewriter's.
    peer.passUntil(() -> peer.payloads.checks() == checks + 2);
    assertThat(valueOf(await(start(job)))).isEqualTo(9L);
    assertThat(peer.payloads.checks()).isEqualTo(checks + 2);
  }

  @Test
  void codeThatTheSandboxRefusesFailsTheTask() throws Exception {
    JobPackage junk =
        new JobPackage(new byte[100], InputData.NONE, Task.getDefaultInstance(), "", 0);
    assertThat(await(start(peer.job(junk))).getOutcome().getFailure().getKind())
        .isEqualTo("refused");
  }
}
