package quarry.peer.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.workers.LonePeer.cpuTime;
import static quarry.peer.workers.LonePeer.root;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.model.inputs.InputData;
import quarry.model.inputs.InputPacker;
import quarry.runtime.job.JobPackage;
import quarry.wire.StepReport;

/** What one job can do to another in the same worker, and to the volunteer's cores. */
@Timeout(120)
class IsolationTest {
  /** One call to the JDK, which takes the square of the length and heeds nothing. */
  private static final String STUCK =
      """
      return java.util.regex.Pattern.compile("a".repeat(n * n * 200)) != null;
      """;

  @TempDir Path folder;
  private LonePeer peer;
  private ProcessHandle worker;

  @BeforeEach
  void open() throws Exception {
    peer = new LonePeer(folder, 97, "-XX:ActiveProcessorCount=4");
    assertThat(valueOf(job("return 1;", ""))).isEqualTo(1);
    worker = peer.processes().getFirst();
  }

  @AfterEach
  void close() {
    peer.close();
  }

  @Test
  void aJobNeverSeesAnotherJobsException() throws Exception {
    Job first =
        job(
            "Own kept = new Own(); spin(Long.MAX_VALUE); return kept.getMessage();",
            "static class Own extends RuntimeException { Own() { super(\"of the first job\"); } }");
    Job second =
        job(
            "Probe probe = new Probe(); return \"\" + probe.seen;",
            """
            static class Probe extends RuntimeException {
              String seen;
              public int hashCode() { return 0x9E3779B9 >>> 1 | 1; }
              public boolean equals(Object o) { seen = ((Throwable) o).getMessage(); return false; }
            }
            """);
    begin(first);
    assertThat(valueOf(second)).isEqualTo("null");
  }

  @Test
  void anExceptionsHashCodeIsNotCalledBeforeItsFieldsAreSet() throws Exception {
    Job job =
        job(
            """
            try { throw new Missing("x"); }
            catch (Missing e) { return "missing"; }
            catch (RuntimeException e) { return "something else"; }
            """,
            """
            static class Missing extends RuntimeException {
              final String name;
              Missing(String name) { this.name = name; }
              public int hashCode() { return name.hashCode(); }
            }
            """);
    assertThat(valueOf(job)).isEqualTo("missing");
  }

  @Test
  void aPausedStepHoldsNoLockThatAnotherJobNeeds() throws Exception {
    Job slow =
        job(
            "return new Slow().hashCode();",
            """
            static class Slow extends RuntimeException {
              public int hashCode() { return (int) spin(Long.MAX_VALUE); }
            }
            """);
    Job small = job("return new IllegalStateException(\"done\").getMessage();", "");
    begin(slow).setPaused(true);
    assertThat(valueOf(small)).isEqualTo("done");
  }

  @Test
  void aConcatenatedStreamIsNeverParallel() throws Exception {
    Job job = job("return Stream.concat(Stream.of(1), new Empty()).isParallel();", emptyStream());
    assertThat(valueOf(job)).isEqualTo(false);
  }

  @Test
  void noStreamThatTheJdkMakesOfAJobsOwnIsParallel() throws Exception {
    String streams =
        "Stream.of(new Empty().takeWhile(e -> true), new Empty().dropWhile(e -> true))";
    assertThat(valueOf(job("return " + streams + ".anyMatch(Stream::isParallel);", emptyStream())))
        .isEqualTo(false);
  }

  @Test
  void aCancelledStepLeavesNoOtherThreadAtWork() throws Exception {
    // In a parallel stream, the step's own thread would get the quick element and then wait.
    Job job =
        job(
            """
            var first = java.util.function.Predicate.isEqual(1);
            java.util.function.Predicate<Object> deep = _ -> java.util.regex.Pattern.compile("a".repeat(1_200_000)) != null;
            java.util.function.Predicate<Object> quick = _ -> java.util.regex.Pattern.compile("a".repeat(20_000)) != null;
            Stream<Object> rest = Stream.concat(Stream.of((Object) 2), new Empty());
            return Stream.concat(Stream.of((Object) 1), rest).unordered().filter(first.and(deep).or(quick)).count();
            """,
            emptyStream());
    begin(job).cancel();
    peer.passUntil(() -> !worker.isAlive());
  }

  @Test
  void aCancelledStepThatIsStuckInAnInitialiserFreesItsCore() throws Exception {
    begin(initialising(STUCK, 80)).cancel();
    peer.passUntil(() -> !worker.isAlive());
    assertThat(peer.processes()).isEmpty();
  }

  @Test
  void aPausedStepThatIsStuckInAnInitialiserFreesItsCore() throws Exception {
    begin(initialising(STUCK, 80)).setPaused(true);
    peer.passUntil(() -> !worker.isAlive());
    assertThat(valueOf(job("return 2;", ""))).isEqualTo(2);
    awaitRest(peer.processes().getFirst());
  }

  /** The other step always has more to lose than the stuck one has wasted. */
  @Test
  void aLoweredLimitOfCoresStopsAStepThatIsStuckBesideALongerOne() throws Exception {
    begin(job("return spin(Long.MAX_VALUE);", ""));
    begin(initialising(STUCK, 80)).setPaused(true);
    Duration before = cpuTime(worker);
    peer.workers.coresWereLowered();
    peer.passUntil(() ->
        worker
            .info()
            .totalCpuDuration()
            .filter(it -> worker.isAlive() && it.minus(before).toSeconds() < 40)
            .isEmpty());
    assertThat(worker.isAlive()).isFalse();
  }

  @Test
  void initialisersWaitForAStepThatIsNotPaused() throws Exception {
    Job job = initialising("return spin(n * 20_000_000L) != 0;", 127);
    peer.workers.prepare(job);
    assertThat(valueOf(job("return 2;", ""))).isEqualTo(2);
    Duration before = cpuTime(worker);
    awaitRest(worker);

    CompletableFuture<StepReport> report = new CompletableFuture<>();
    Workers.Step step = peer.workers.run(job, root(job), report::complete);
    peer.passUntil(() -> report.isDone() || cpuTime(worker).minus(before).toMillis() > 300);
    step.setPaused(true);
    awaitRest(worker);
    assertThat(report).isNotDone();
    step.setPaused(false);
    assertThat(peer.valueOf(peer.await(report))).isEqualTo(true);
    assertThat(worker.isAlive()).isTrue();
  }

  /** Peers cannot know that the submitter's machine got through the initialisers. */
  private Job initialising(String statements, int n) throws Exception {
    JobPackage quick =
        prepare(
            "return MADE;",
            "static final boolean MADE = make(Inputs.bytes(\"n\").get(0));"
                + " static boolean make(int n) { %s }".formatted(statements),
            Files.write(folder.resolve("n"), new byte[] {1}));
    InputData inputs =
        new InputPacker()
            .add("n", ByteString.copyFrom(new byte[] {(byte) n}))
            .pack(InputPacker.Progress.NONE);
    return peer.job(new JobPackage(quick.jar(), inputs, quick.root(), "", 0));
  }

  /** A stream of the job's own, which has no elements and says that it is parallel. */
  private static String emptyStream() {
    return Arrays.stream(Stream.class.getMethods())
        .filter(method -> java.lang.reflect.Modifier.isAbstract(method.getModifiers()))
        .map(method -> {
          StringBuilder parameters = new StringBuilder();
          for (Class<?> type : method.getParameterTypes()) {
            parameters.append(parameters.isEmpty() ? "" : ", ");
            parameters.append(type.getCanonicalName()).append(" p" + parameters.length());
          }
          String body =
              switch (method.getName()) {
                case "isParallel" -> "return true;";
                case "spliterator" -> "return Spliterators.emptySpliterator();";
                case "close" -> "";
                default -> "throw new IllegalStateException();";
              };
          return "public %s %s(%s) { %s }"
              .formatted(
                  method.getReturnType().getCanonicalName(), method.getName(), parameters, body);
        })
        .collect(Collectors.joining("\n", "static class Empty implements Stream {\n", "}"));
  }

  private Job job(String statements, String members) throws Exception {
    return peer.job(prepare(statements, members));
  }

  private JobPackage prepare(String statements, String members, Path... inputs) throws Exception {
    String source =
        """
        import java.util.*;
        import java.util.stream.*;
        import quarry.api.*;
        public record Job() implements Task<Object> {
          public Step<Object> run() { return Step.done(value()); }
          static Object value() { %s }
          static long spin(long n) {
            long x = 1;
            for (long i = 0; i < n; i++) x = x * 31 + (x >>> 7);
            return x;
          }
          %s
        }
        """
            .formatted(statements, members);
    Path file = Files.writeString(folder.resolve("Job.java"), source);
    return JobPackage.prepare(file, List.of(), List.of(inputs), folder);
  }

  private Object valueOf(Job job) throws InterruptedException {
    return peer.valueOf(peer.await(peer.start(job, root(job))));
  }

  /** Returns once the step is well into its work. */
  private Workers.Step begin(Job job) throws InterruptedException {
    Workers.Step step = peer.workers.run(job, root(job), _ -> {});
    peer.passCpu(worker, 2);
    return step;
  }

  /** Returns after a second in which the process did next to nothing. */
  private void awaitRest(ProcessHandle process) throws InterruptedException {
    Duration before;
    do {
      before = cpuTime(process);
      long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
      peer.passUntil(() -> System.nanoTime() > endNanos);
    } while (cpuTime(process).minus(before).toMillis() > 30);
  }
}
