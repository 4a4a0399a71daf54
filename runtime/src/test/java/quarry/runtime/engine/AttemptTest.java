package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.runtime.job.TestJobs.SILENT;
import static quarry.runtime.job.TestJobs.answerOf;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.model.Join;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.search.Memory;
import quarry.wire.Outcome;
import quarry.wire.Task;

/** An attempt has the same bytes however its job is cut. */
class AttemptTest {
  private static final String JOB =
      """
      public record Job(String what) implements Task<Object> {
        static int counter;
        record Inverse(int n) implements Task<Integer> {
          public Step<Integer> run() { return Step.done(60 / n); }
        }
        record Sum(int from) implements Task<Integer> {
          public Step<Integer> run() {
            return Step.all(70, i -> new Inverse(from + i)).then(v -> Step.done(v.size() / (from - 1)));
          }
        }
        record Checked(int n) implements CheckedTask<Integer, Integer> {
          public Step<Witnessed<Integer, Integer>> solve() { return Step.done(new Witnessed<>(60 / n, 0)); }
          public boolean check(Integer value, Integer witness) { return value * n == 60; }
        }
        record Shared(int n) implements SharedTask<Integer> {
          public Step<Integer> run() {
            if (n < 0) return Step.attempt(this).then(a -> Step.done(1));
            if (n % 3 == 0) throw new IllegalStateException();
            return Step.both(Step.attempt(new Shared(n - 1)), Step.attempt(new Shared(n / 2)),
                (a, b) -> Step.done(a.orElse(1) + b.orElse(1)));
          }
        }
        record Give(int[] array, boolean spoils) implements Task<int[]> {
          public Step<int[]> run() {
            if (spoils) { array[0] = 9; throw new AssertionError("spoilt"); }
            return Step.done(array);
          }
        }
        static <T> Step<Attempt<T>> attempt(Task<T> task) { return Step.attempt(task); }
        @SuppressWarnings({"unchecked", "rawtypes"})
        public Step<Object> run() {
          int[] array = new int[5000];
          Step<?> step = switch (what) {
            case "value" -> attempt(new Inverse(4));
            case "null" -> attempt(() -> Step.done(null)).then(a -> Step.done(a.failed()));
            case "throws" -> attempt(new Inverse(0));
            case "below" -> attempt(new Sum(-40));
            case "continuation" -> attempt(new Sum(1));
            case "nested" -> attempt(() -> attempt(new Inverse(0)));
            case "text" -> attempt(() -> { throw new Error("\\0\\u00e9\\u20ac\\ud83d\\ude00\\ud83d"); })
                .then(a -> Step.done(a.error().equals("java.lang.Error: \\0\\u00e9\\u20ac\\ud83d\\ude00\\\\uD83D")));
            case "mistake" -> attempt(() -> null);
            case "forbidden" -> attempt(() -> Step.done(counter++)).then(a -> Step.done(a.failed()));
            case "checked" -> Step.allOf(List.of(attempt(new Checked(0)), attempt(new Checked(5))))
                .then(v -> Step.done(v.stream().map(a -> a.orElse(-1)).toList()));
            case "shared" -> attempt(new Shared(14));
            case "cycle" -> attempt(new Shared(-1));
            case "identity" -> attempt(new Give(array, false)).then(a -> Step.done(a.value() == array));
            case "unseen" -> attempt(new Give(array, true)).then(a -> Step.done(a.error() + array[0]));
            case "ignored" -> attempt(() -> Step.done(++array[0])).then(a -> Step.done(array[0]));
            case "slot" -> {
              Slot<Attempt<int[]>> slot = new Slot<>("slot");
              attempt(new Give(new int[1], false)).to(slot);
              yield Step.both(slot, slot.then(a -> Step.done(a)), (a, b) -> Step.done(a == b));
            }
            case "travels" -> attempt(new Inverse(4)).then(a -> {
              Attempt<?>[] held = {a};
              return Step.forward(() -> Step.done(held[0] + " " + Set.of(a).contains(new Attempt<>(15, null))));
            });
            case "wide" -> Step.<Attempt<Integer>>all(500, i -> () -> attempt(new Inverse(i % 7)))
                .then(v -> Step.done(v.stream().filter(Attempt::failed).count()));
            default -> attempt(() -> { for (int[] own = {0}; ; ) own[0]++; });
          };
          return (Step) step;
        }
      }
      """;

  private static final String ERROR = "java.lang.ArithmeticException: / by zero";

  private static Program program;

  @BeforeAll
  static void load() throws Exception {
    program = TestJobs.load(TestJobs.source(JOB, "value"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "value | {value=15, error=null}",
        "null | false",
        "throws | {value=null, error=" + ERROR + "}",
        "below | {value=null, error=" + ERROR + "}",
        "continuation | {value=null, error=" + ERROR + "}",
        "nested | {value={value=null, error=" + ERROR + "}, error=null}",
        "text | true",
        "checked | [-1, 12]",
        "shared | {value=4, error=null}",
        "identity | true",
        "slot | true",
        "travels | Attempt[value=15, error=null] true",
        "wide | 72"
      })
  void givesTheValueOrTheFailure(String what, String expected) throws Exception {
    assertThat(answerOf(inEveryWay(what))).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "mistake | a step is null",
        "forbidden | read-only",
        "ignored | a task changes an array",
        "unseen | spoilt (before it threw, a task (from the task at Job.java:24) changed an array"
      })
  void passesOnABrokenRule(String what, String complaint) throws Exception {
    assertThat(inEveryWay(what).getFailure().getMessage()).contains(complaint);
  }

  @Test
  void catchesTheLimitOnFuel() throws Exception {
    Object root = TestJobs.record(program, "Job", "endless");
    for (long calls : List.of(1L, Long.MAX_VALUE)) {
      Outcome outcome =
          TestJobs.with(program, _ -> run(program.root(root), new Limits(calls, 5_000_000)));
      assertThat(answerOf(outcome).toString()).startsWith("{value=null, error=limit: one task ran");
    }
  }

  @Test
  void passesOnTheLimitOnDepth() throws Exception {
    Object root = TestJobs.record(program, "Job", "cycle");
    Outcome outcome = TestJobs.with(program, _ -> run(program.root(root), Limits.STANDARD));
    assertThat(outcome).isEqualTo(Join.ENDLESS);
  }

  private static Outcome inEveryWay(String what) throws Exception {
    Object root = TestJobs.record(program, "Job", what);
    return TestJobs.with(
        program,
        _ -> {
          Task task = program.root(root);
          Outcome inline = run(task, Limits.STANDARD);
          for (int i = 1; i <= 3; i++) {
            assertThat(run(task, new Limits(i, Limits.STANDARD.taskFuel()))).isEqualTo(inline);
            assertThat(RandomCuts.solve(program, task, i)).isEqualTo(inline);
          }
          return inline;
        });
  }

  private static Outcome run(Task task, Limits limits) {
    return SequentialRun.run(program.with(new Memory()), task, limits, SILENT).outcome();
  }
}
