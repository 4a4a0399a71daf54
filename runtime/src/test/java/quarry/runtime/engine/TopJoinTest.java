package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.runtime.job.TestJobs.SILENT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.model.Rope;
import quarry.model.Values;
import quarry.model.inputs.InputPacker;
import quarry.runtime.codec.PlainValues;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.Sweep;
import quarry.runtime.job.TestJobs;
import quarry.wire.Failure;
import quarry.wire.Outcome;
import quarry.wire.Task;

/** The values that a top join's failure carries, and a sweep's, do not depend on the cuts. */
class TopJoinTest {
  private static final String JOB =
      """
      public record Job(String form, int count, int bad, int size) implements Task<Object> {
        record Part(int i, int bad, int size) implements Task<Object> {
          @SuppressWarnings({"unchecked", "rawtypes"})
          public Step<Object> run() {
            if (i == bad) return (Step) Step.<Integer>all(9, j -> () -> Step.done(1 / (j - 5)));
            return Step.done(size == 0 ? i : i % 2 == 0 ? new byte[size + i] : "x".repeat(size + i));
          }
        }
        @SuppressWarnings({"unchecked", "rawtypes"})
        public Step<Object> run() {
          List<Part> parts = new ArrayList<>();
          for (int i = 0; i < count; i++) parts.add(new Part(i, bad, size));
          Step<?> step = switch (form) {
            case "indexed" -> Step.all(count, i -> new Part(i, bad, size));
            case "captured" -> Step.all(count, parts::get);
            case "listed" -> Step.all(parts);
            case "formula" -> Step.allOf(parts.stream().map(Step::forward).toList());
            default -> Step.all(parts).then(values -> Step.done(values.get(count)));
          };
          return (Step) step;
        }
      }
      """;

  private static Program program;

  @BeforeAll
  static void load() throws Exception {
    program = TestJobs.load(TestJobs.source(JOB, "listed", "1", "0", "0"));
  }

  @ParameterizedTest
  @CsvSource({
    "indexed, 5, 3",
    "indexed, 300, 0",
    "indexed, 300, 299",
    "captured, 300, 131",
    "listed, 20, 7",
    "listed, 300, 64",
    "formula, 70, 45",
    "then, 70, 45",
    "then, 70, 70"
  })
  void aFailureCarriesTheValuesToItsLeft(String form, int count, int bad) throws Exception {
    Failure failure = failureOf(form, count, bad, 0);
    assertThat(failure.getTopParts()).isEqualTo(count);
    assertThat(PlainValues.decode(failure.getValuesBefore()))
        .isEqualTo(IntStream.range(0, bad).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"indexed, 100, 77, 900, 77", "then, 40, 40, 9000, 40", "listed, 5, 4, 5000000, 3"})
  void largeOnesAreNamedUpToALimit(String form, int count, int bad, int size, int carried)
      throws Exception {
    Rope values = Rope.parse(failureOf(form, count, bad, size).getValuesBefore());
    assertThat(values.stored()).isNotEmpty();
    assertThat(Values.countOf(values)).isEqualTo(carried);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Task<Integer> { public Step<Integer> run() { return Step.done(600 / n); } }",
        "SharedTask<Integer> { public Step<Integer> run() { return Step.done(600 / n); } }",
        """
        Task<Object> { public Step<Object> run() {
          Object tower = "x";
          for (int i = 0; i < 40; i++) tower = List.of(tower, tower);
          return n == 0 ? Step.done(tower) : Step.forward(() -> Step.done(600 / n));
        } }\
        """,
        """
        CheckedTask<Integer, Integer> {
          public Step<Witnessed<Integer, Integer>> solve() { return Step.done(new Witnessed<>(600 / n, 0)); }
          public boolean check(Integer value, Integer witness) { return value == 600 / n; }
        }\
        """
      })
  void aSweepHasEachRowsValueOrError(String root, @TempDir Path folder) throws Exception {
    Path source = folder.resolve("Job.java");
    Files.writeString(
        source,
        "import java.util.*; import quarry.api.*; public record Job(int n, String note) implements "
            + root);
    var rows =
        IntStream.range(0, 70)
            .mapToObj(i -> new Sweep.Row(i, List.of("x".repeat(i == 33 ? 9000 : 1), "" + i % 40)));
    var table = new Sweep.Table(List.of("Note", "n"), rows.iterator(), false);
    JobPackage job =
        Sweep.prepare(
            TestJobs.jarOf(source),
            List.of(),
            new InputPacker(),
            _ -> table,
            Sweep.Memory.NONE,
            folder.resolve("tasks"),
            InputPacker.Progress.NONE);
    Outcome outcome = TestJobs.with(TestJobs.load(job), it -> inEveryWay(it, job.root()));
    List<?> attempts = (List<?>) TestJobs.answerOf(outcome);
    assertThat(attempts).hasSize(70);
    for (int i = 0; i < 70; i++) {
      assertThat(attempts.get(i).toString())
          .matches(
              i % 40 == 0
                  ? ".value=null, error=.+: .+"
                  : ".value=" + 600 / (i % 40) + ", error=null.");
    }
  }

  private static Failure failureOf(Object... components) throws Exception {
    Object root = TestJobs.record(program, "Job", components);
    return TestJobs.with(program, it -> inEveryWay(it, it.root(root))).getFailure();
  }

  private static Outcome inEveryWay(Program program, Task task) {
    Outcome inline = SequentialRun.run(program, task, Limits.STANDARD, SILENT).outcome();
    for (int calls : List.of(1, 7)) {
      Limits limits = new Limits(calls, Limits.STANDARD.taskFuel());
      assertThat(SequentialRun.run(program, task, limits, SILENT).outcome()).isEqualTo(inline);
      assertThat(RandomCuts.solve(program, task, calls)).isEqualTo(inline);
    }
    return inline;
  }
}
