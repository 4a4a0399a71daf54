package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.runtime.job.TestJobs.SILENT;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.model.Cuts;
import quarry.model.Join;
import quarry.model.Named;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.runtime.codec.PayloadCache;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.MemoryDepot;
import quarry.runtime.job.PlainRun;
import quarry.runtime.job.Replay;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** Large parts travel by hash, once, and have the same names however a job is cut. */
class PayloadTest {
  private static final String SOURCE =
      """
      public record Job(String name, int n) implements Task<Object> {
        @SuppressWarnings("unchecked")
        public Step<Object> run() { return (Step<Object>) step(); }
        Step<?> step() {
          long[] array = new Random(1).longs(50_000).toArray();
          double[][] matrix = new double[100][100];
          List<Integer> list = new ArrayList<>(new Random(1).ints(10_000).boxed().toList());
          List<Read> reads = new ArrayList<>();
          for (int i = 0; i < n; i++) {
            reads.add(new Read(i, switch (name) {
              case "array" -> array;
              case "matrix" -> matrix;
              case "list" -> list;
              case "own" -> new Random(i).longs(600).toArray();
              default -> null;
            }));
          }
          return switch (name) {
            case "captured" -> Step.all(n, i -> new Read(i, array)).then(Job::count);
            case "values" -> Step.all(n, Make::new).then(Job::count);
            case "formula" -> Step.allOf(reads.stream().map(Step::forward).toList());
            case "rounds" -> round(n, new long[1 << 20]);
            case "matrix rounds" -> rounds(n, n, matrix);
            case "sum" -> sum(n);
            case "fails" -> Step.forward(new Read(-1, array));
            default -> Step.all(reads).then(Job::count);
          };
        }
        static Step<Integer> round(int left, long[] state) {
          if (left == 0) return Step.done(0);
          return Step.all(2, i -> new Read(i, state)).then(v -> round(left - 1, state.clone()));
        }
        static Step<Integer> rounds(int left, int n, double[][] data) {
          if (left == 0) return Step.done(n);
          return Step.all(2, i -> new Read(i, data)).then(v -> rounds(left - 1, n, data));
        }
        static Step<?> sum(int levels) {
          if (levels == 0) return Step.done(new byte[20_000_000]);
          Job half = new Job("sum", levels - 1);
          return Step.all(List.of(half, half)).then(two -> Step.done(two.getFirst()));
        }
        static Step<Integer> count(List<?> values) { return Step.done(values.size()); }
        record Read(int i, Object data) implements Task<Integer> {
          public Step<Integer> run() {
            if (i < 0) throw new IllegalStateException("holds " + ((long[]) data).length);
            return Step.done(i);
          }
        }
        record Make(int i) implements Task<long[]> {
          public Step<long[]> run() { return Step.done(new Random(i).longs(600).toArray()); }
        }
      }
      """;

  /** A job, in steps that are each given only the payloads that their task names. */
  private static final class Run implements Depot {
    final MemoryDepot disk = new MemoryDepot();
    final Set<Payload> written = new HashSet<>();
    final Set<Task> tasks = new HashSet<>();
    final Program program;
    final IntSupplier calls;
    final PayloadCache cache;
    int largestBytes;
    List<Payload> given = List.of();

    Run(Program program, IntSupplier calls, long cacheBytes) {
      this.program = program;
      this.calls = calls;
      cache = new PayloadCache(cacheBytes);
    }

    Outcome solve(Task task) {
      tasks.add(task);
      given = task.getPayloadsList();
      assertThat(given).isEqualTo(namedIn(task.getBody(), task.getInput()));
      StepOrder order = TestHost.order(task).setCut(Cuts.after(calls.getAsInt())).build();
      StepReport report =
          new StepRunner(program, Limits.STANDARD, Host.TIMELESS, this, _ -> {}).run(order);
      assertThat(written).containsAll(Named.by(report));
      largestBytes = Math.max(largestBytes, task.getSerializedSize());
      if (report.hasOutcome()) {
        return report.getOutcome();
      }
      record Ready(int vertex, Task task) {}
      ArrayDeque<Ready> ready = new ArrayDeque<>();
      Join join = new Join(report.getGraph(), (vertex, next) -> ready.add(new Ready(vertex, next)));
      for (Ready next; (next = ready.poll()) != null; ) {
        join.resolve(next.vertex, solve(next.task));
      }
      largestBytes = Math.max(largestBytes, join.result().getSerializedSize());
      return join.result();
    }

    long writtenBytes() {
      return written.stream().mapToLong(Payload::getSize).sum();
    }

    @Override
    public ByteString read(Payload payload) {
      assertThat(given).contains(payload);
      return disk.read(payload);
    }

    @Override
    public void write(Payload payload, ByteString bytes) {
      written.add(payload);
      disk.write(payload, bytes);
    }

    @Override
    public PayloadCache cache() {
      return cache;
    }
  }

  private static List<Payload> namedIn(ByteString... wires) {
    return Stream.of(wires)
        .flatMap(wire -> Rope.parse(wire).stored().stream())
        .map(Piece::name)
        .distinct()
        .toList();
  }

  private static Outcome solve(Run run, Task root) throws Exception {
    return TestJobs.with(run.program, _ -> run.solve(root));
  }

  @Test
  void valuesThatFillAFrontierAreNotStoredIfTheNextCallJoinsThem() throws Exception {
    var job = TestJobs.source(SOURCE, "sum", "3");
    Run run = new Run(TestJobs.load(job), () -> Integer.MAX_VALUE, 0);
    assertThat(solve(run, job.root()).hasValue()).isTrue();
    assertThat(run.tasks.size()).isOne();
  }

  @Test
  void everyCutGivesTheSameTasksAndTheSameOutcomeOnTheWire() throws Exception {
    Program program = TestJobs.load(TestJobs.resource("Heavy", "0"));
    int named = 0;
    for (int seed = 0; seed < Integer.getInteger("seeds", 25); seed++) {
      Task root = TestJobs.resource("Heavy", "" + seed).root();
      Run apart = new Run(program, () -> 1, 0);
      Outcome expected = solve(apart, root);
      Random random = new Random(seed);
      for (int most : new int[] {4, 60, Integer.MAX_VALUE}) {
        Run run = new Run(program, () -> 1 + random.nextInt(most), most == 4 ? 0 : 1 << 26);
        assertThat(solve(run, root)).as("seed %d", seed).isEqualTo(expected);
        run.tasks.removeAll(apart.tasks);
        // A failure makes tasks needless, and which of those ran depends on the cuts.
        assertThat(expected.hasValue() ? run.tasks.size() : 0).as("seed %d", seed).isZero();
      }
      Outcome whole =
          TestJobs.with(program, _ -> SequentialRun.run(program, root, Limits.STANDARD, SILENT))
              .outcome();
      assertThat(Named.readInto(expected, apart.disk).equals(whole)).as("seed %d", seed).isTrue();
      named += expected.getPayloadsCount() > 0 ? 1 : 0;
    }
    assertThat(named).isGreaterThan(5);
  }

  @Test
  void aValueThatHasTravelledInPiecesIsThatOfPlainJava() throws Exception {
    JobPackage job = TestJobs.source(SOURCE, "formula", "3000");
    Run run = new Run(TestJobs.load(job), () -> 7, 0);
    Outcome outcome = solve(run, job.root());
    assertThat(outcome.getPayloadsList()).isNotEmpty();
    assertThat(TestJobs.answerOf(Named.readInto(outcome, run.disk)))
        .isEqualTo(PlainRun.of(job, List.of("formula", "3000")).run());
  }

  @ParameterizedTest
  @CsvSource({
    "array, 2000, 600",
    "captured, 2000, 600",
    "matrix, 200, 100",
    "matrix rounds, 20, 150",
    "list, 200, 100",
    "none, 40000, 1500",
    "own, 2000, 30000",
    "values, 2000, 30000"
  })
  void dataIsStoredOnceOrTwiceAndAllThatPeersHandleIsSmall(String name, int n, int mostKB)
      throws Exception {
    JobPackage job = TestJobs.source(SOURCE, name, "" + n);
    Run run = new Run(TestJobs.load(job), () -> n > 10_000 ? 40 : 1, 1 << 26);
    assertThat(TestJobs.answerOf(solve(run, job.root()))).isEqualTo(n);
    assertThat(run.writtenBytes()).isBetween(1L, 1000L * mostKB);
    // A frontier may hold a level of ranges that are each just too small to be payloads.
    assertThat(run.largestBytes).isLessThan(24_000);
  }

  @Test
  void whatStaysWithinAStepIsNeverStored() throws Exception {
    JobPackage job = TestJobs.source(SOURCE, "values", "20");
    Run run = new Run(TestJobs.load(job), () -> Integer.MAX_VALUE, 0);
    assertThat(TestJobs.answerOf(solve(run, job.root()))).isEqualTo(20);
    assertThat(run.written).isEmpty();
  }

  @Test
  void aStepEndsBeforeItHoldsMuchData() throws Exception {
    JobPackage job = TestJobs.source(SOURCE, "rounds", "40");
    assertThat(SequentialRun.run(job, SILENT).steps()).isGreaterThanOrEqualTo(40 * 8 / 64 - 1);
  }

  @Test
  void aFailureNamesItsLargeTaskAndReplays() throws Exception {
    JobPackage job = TestJobs.source(SOURCE, "fails", "0");
    Run run = new Run(TestJobs.load(job), () -> Integer.MAX_VALUE, 0);
    Outcome failed = solve(run, job.root());
    assertThat(failed.getSerializedSize()).isLessThan(1000);
    Task task = Named.readInto(failed, run.disk).getFailure().getTask();
    assertThat(Replay.run(job.jar(), job.inputs(), task, SILENT).thrown().getFirst().message())
        .isEqualTo("holds 50000");
  }

  /** A changed hash names nothing, which is trouble. Any other change has an answer. */
  @Test
  void garbageAmongTheNamesGivesAReportAndTheSameOneAgain() throws Exception {
    List<Task> real = new ArrayList<>();
    JobPackage job = TestJobs.source(SOURCE, "array", "40");
    Run run = new Run(TestJobs.load(job), () -> 1, 0);
    solve(run, job.root());
    run.tasks.stream().filter(task -> task.getPayloadsCount() > 0).forEach(real::add);
    real.sort(Comparator.comparing(Task::getBody, ByteString.unsignedLexicographicalComparator()));
    Random random = new Random(1);
    int answered = 0;
    for (int i = 0; i < 600; i++) {
      Task task = real.get(i % 2 == 0 ? random.nextInt(real.size()) : 0);
      byte[] body = task.getBody().toByteArray();
      body[random.nextInt(body.length)] = (byte) random.nextInt(i % 3 == 0 ? 256 : 4);
      Task changed = task.toBuilder().setBody(ByteString.copyFrom(body)).build();
      if (run.written.containsAll(namedIn(changed.getBody()))) {
        StepOrder order = TestHost.order(changed).build();
        Function<Program, StepReport> step =
            it -> new StepRunner(it, Limits.STANDARD, Host.TIMELESS, run.disk, _ -> {}).run(order);
        StepReport first = TestJobs.with(run.program, step);
        assertThat(first).isEqualTo(TestJobs.with(run.program, step));
        answered++;
      }
    }
    assertThat(answered).isGreaterThan(200);
  }
}
