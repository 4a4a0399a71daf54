package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.runtime.job.TestJobs.SILENT;
import static quarry.runtime.job.TestJobs.answerOf;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.runtime.codec.PlainValues;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.wire.Outcome;
import quarry.wire.Task;

/** A job that ends with a value has one that every reader can write out, and exactly. */
class ReadableResultTest {
  private static final String JOB =
      """
      public record Job(String route, String shape, int n) implements Task<Object> {
        record Stop(int id, Stop before) {}
        record Checked(Job job) implements CheckedTask<Object, Integer> {
          public Step<Witnessed<Object, Integer>> solve() { return Step.done(new Witnessed<>(job.value(), 0)); }
          public boolean check(Object value, Integer witness) { return true; }
        }
        record Shared(Job job) implements SharedTask<Object> {
          public Step<Object> run() { return Step.done(job.value()); }
        }
        Object value() {
          List<Object> all = new ArrayList<>();
          switch (shape) {
            case "stops" -> { for (int i = 0; i < n; i++) all.add(new Stop(i, i == 0 ? null : (Stop) all.getLast())); }
            case "rows" -> all.addAll(Collections.nCopies(n, new double[n]));
            case "tower" -> { Object top = "x"; for (int i = 0; i < n; i++) top = List.of(top, top); return top; }
            case "nest" -> { Object top = 1; for (int i = 0; i < n; i++) top = List.of(top); return top; }
            case "bits" -> { BitSet bits = new BitSet(); for (int i : new int[] {3, 4, 70, n}) bits.set(i); return bits; }
            case "views" -> {
              Map<Integer, Integer> map = new TreeMap<>();
              for (int i = 0; i < n; i++) map.put(i, -i);
              List<Integer> own = new AbstractList<>() {
                public Integer get(int i) { return i * i; }
                public int size() { return 3; }
              };
              return List.of(Collections.unmodifiableMap(map), map.keySet(), map.entrySet(), own, new ArrayList<>(own).subList(1, 3));
            }
            default -> throw new IllegalArgumentException(shape);
          }
          return all;
        }
        @SuppressWarnings({"unchecked", "rawtypes"})
        public Step<Object> run() {
          Job plain = new Job("done", shape, n);
          return switch (route) {
            case "forward" -> Step.forward(plain);
            case "then" -> Step.forward(plain).then(v -> Step.done(v).then(w -> Step.done(w)));
            case "join" -> (Step) Step.all(List.of(plain, plain));
            case "joins" -> n == 0 ? Step.done(1) : (Step) Step.all(List.of(new Job(route, shape, n - 1)));
            case "checked" -> Step.forward(new Checked(plain));
            case "shared" -> Step.forward(new Shared(plain));
            case "inside" -> Step.forward(plain).then(v -> Step.done(((List<?>) v).size()));
            default -> Step.done(value());
          };
        }
      }
      """;

  private static Program program;

  @BeforeAll
  static void load() throws Exception {
    program = TestJobs.load(TestJobs.source(JOB, "done", "nest", "1"));
  }

  private static Outcome run(String route, String shape, int n) throws Exception {
    Object root = TestJobs.record(program, "Job", route, shape, n);
    return TestJobs.with(
        program,
        _ -> {
          Task task = program.root(root);
          Outcome inline = SequentialRun.run(program, task, Limits.STANDARD, SILENT).outcome();
          assertThat(SequentialRun.run(program, task, Limits.NO_INLINING, SILENT).outcome())
              .isEqualTo(inline);
          return inline;
        });
  }

  @ParameterizedTest
  @CsvSource({
    "done, stops, 399, 400, nested more than 400",
    "forward, stops, 399, 400, nested more than 400",
    "then, stops, 399, 400, nested more than 400",
    "shared, stops, 399, 400, nested more than 400",
    "join, nest, 399, 400, nested more than 400",
    "joins, none, 400, 401, nested more than 400",
    "checked, nest, 399, 400, nested more than 400",
    "done, nest, 400, 401, nested more than 400",
    "done, rows, 5700, 6000, repeats more than 256 MiB",
    "join, rows, 4000, 4200, repeats more than 256 MiB",
    "then, tower, 20, 60, repeats more than 256 MiB"
  })
  void aValueThatNoReaderCouldWriteOutFailsTheJob(
      String route, String shape, int fits, int tooLarge, String limit) throws Exception {
    assertThat(answerOf(run(route, shape, fits)) instanceof List).isTrue();
    Outcome outcome = run(route, shape, tooLarge);
    assertThat(outcome.getFailure().getKind()).isEqualTo("limit");
    assertThat(outcome.getFailure().getMessage()).contains(limit);
  }

  @Test
  void suchAValueMayPassBetweenTasks() throws Exception {
    assertThat(answerOf(run("inside", "stops", 5000))).isEqualTo(5000);
    assertThat(answerOf(run("inside", "tower", 60))).isEqualTo(2);
  }

  @Test
  void aBitSetShowsItsIndexes() throws Exception {
    assertThat(answerOf(run("done", "bits", 1000))).isEqualTo(List.of(3, 4, 70, 1000));
  }

  /** Its export holds that text, which must still verify. */
  @Test
  void aBitSetOfAnEarlierReleaseShowsItsWords() {
    byte[] stored = {27, 22, 0, 0, 0, 1, 20, 5, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 8};
    assertThat(PlainValues.decode(ByteString.copyFrom(stored))).isEqualTo(List.of(8L));
  }

  @Test
  void aViewShowsItsElementsAndNotItsOriginal() throws Exception {
    assertThat(answerOf(run("done", "views", 2)))
        .isEqualTo(
            List.of(
                Map.of("0", 0, "1", -1),
                List.of(0, 1),
                List.of(List.of(0, 0), List.of(1, -1)),
                List.of(0, 1, 4),
                List.of(1, 4)));
    assertThat(answerOf(run("done", "views", 10_000)) instanceof List).isTrue();
  }
}
