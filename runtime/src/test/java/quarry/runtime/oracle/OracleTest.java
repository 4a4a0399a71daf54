package quarry.runtime.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.TestJobs;

/** The oracle gives values that were worked out from the manual, and so does the runtime. */
class OracleTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [1, 1, 1]1 | @PerTask static int n; RUN { n = 7; return tasks(_ -> ++n).then(all -> done(all + ++n)); }
          [6, 6, 6] | @PerTask static long a = 2, b[] = {a + 3}; RUN { return tasks(_ -> ++b[0]); }
          [true, true, true] | @PerTask static List<Integer> a = new ArrayList<>(), b = a; RUN { return tasks(_ -> a == b); }
          [3, 3, 3] | @PerTask static class S { static final int[] T; static { T = new int[1]; T[0] = 2; } } RUN { return tasks(_ -> ++S.T[0]); }
          [3, 3, 3] | @PerTask interface S { int[] T = {2}; } static class U implements S {} RUN { return tasks(_ -> ++U.T[0]); }
          [b, b, b] | enum E { A; @PerTask static char c = 'a'; } RUN { return tasks(_ -> ++E.c); }
          [3, 3, 3] | @PerTask static int[] t; static { t = new int[] {2}; } RUN { return tasks(_ -> ++t[0]); }
          [1, 1, 1] | @PerTask static int n; RUN { n = 7; return Step.all(3, _ -> new Use(++n, i -> i)).then(Job::done); }
          [8, 8, 8] | @PerTask static class Size { static final int N = Math.abs(7); } @PerTask static class Late { static int v = Size.N; } RUN { return tasks(_ -> ++Late.v); }
          [2, 2, 2] | @PerTask static int a = 2, b = a; RUN { return tasks(_ -> { a = 5; return b; }); }
          1 | @PerTask static int n; public Job { n = 7; } RUN { return done(++n); }
          false [1, 2] | record Echo(Set<Integer> s) implements CheckedTask<Set<Integer>, Integer> { public Step<Witnessed<Set<Integer>, Integer>> solve() { return Step.done(new Witnessed<>(s, 0)); } public boolean check(Set<Integer> t, Integer w) { return s.equals(t); } } RUN { Set<Integer> s = new LinkedHashSet<>(List.of(2, 1)); return Step.forward(new Echo(s)).then(t -> done((s == t) + " " + t)); }
          3.0 [0, 2] | @PerTask static int n; record Walk() implements BranchAndBound<Integer> { public double bound(Integer at) { return at + ++n; } public boolean isSolution(Integer at) { return at > 1; } public List<Integer> branches(Integer at) { return List.of(at + 3, at + 2, at + 1); } } RUN { return Step.minimum(new Walk(), 0).then(best -> done(best.get().cost() + " " + best.get().path())); }
          1 3 | @PerTask static int n; record Nim() implements Minimax<Integer> { public List<Integer> moves(Integer s) { return s == 0 ? List.of() : s == 1 ? List.of(0) : List.of(s - 1, s - 2); } public int score(Integer s) { return --n; } } RUN { return Step.bestMove(new Nim(), 5).then(best -> done(best.score() + " " + best.move().get())); }
          """)
  void eachKindOfTaskStartsAfresh(String value, String members) throws IOException, RefusedJob {
    Path job = write(members);
    assertThat(underOracle(job)).isEqualTo(new Ending.Value(value));
    Runs runs = Runs.of(TestJobs.jarOf(job), Runs.Ways.MANY);
    assertThat(runs.underRun()).isEqualTo(new Ending.Value(value));
    assertThat(runs.otherwise()).isEmpty();
  }

  @Test
  void anUnmarkedFieldIsThatOfPlainJava() throws IOException, RefusedJob {
    Path job = write("static int n; @PerTask static int m; RUN { return tasks(_ -> ++n + ++m); }");
    assertThat(underOracle(job)).isEqualTo(new Ending.Value("[2, 3, 4]"));
  }

  @Test
  void aMarkedJobOfOneTaskMustEndAsItsUnmarkedSelf() throws IOException, RefusedJob {
    Path job =
        write(
            "static int a = 1; @PerTask static int b = a; static { a = 2; } RUN { return done(b); }");
    assertThat(underOracle(job)).isEqualTo(new Ending.Value("2"));
    assertThat(Comparison.of(new Ending.Value("2"), Comparison.jarForOracle(job)))
        .isEqualTo(new Comparison(Comparison.Agreement.DIFFERS, new Ending.Value("1")));
  }

  @Test
  void aMarkedClassStartsBeforeTheArgumentsOfItsConstructor() throws IOException, RefusedJob {
    Path job =
        write(
            "@PerTask static int n; @PerTask record R(int v) { static { n = 5; } }"
                + " RUN { return done(new R(n).v); }");
    assertThat(underOracle(job)).isEqualTo(new Ending.Value("5"));
  }

  @Test
  void marksGoOnWhatHasStaticState() {
    String source =
        "class A { static final int N = 1; static int a, b; enum E { X; static int c; }"
            + " class B { static int d; static { d = 1; } } class C { int e; } }";
    assertThat(Marks.byClass(source).replace("@quarry.api.PerTask ", "@"))
        .isEqualTo(
            "@class A { static final int N = 1; static int a, b; enum E { X; @static int c; }"
                + " @class B { static int d; static { d = 1; } } class C { int e; } }");
    assertThat(Marks.byField(source).replace("@quarry.api.PerTask ", "@"))
        .isEqualTo(
            "class A { static final int N = 1; @static int a, b; enum E { X; @static int c; }"
                + " @class B { static int d; static { d = 1; } } class C { int e; } }");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SAME | [1, 2] | new HashSet<>(List.of(2, 1))
          SAME | [2, 1] | new HashSet<>(List.of(2, 1))
          DIFFERS | [2, 1] | new TreeSet<>(List.of(2, 1))
          OPEN | 1 | new Object().hashCode()
          """)
  void onlyWhatJavaLeavesOpenMayDiffer(Comparison.Agreement expected, String ours, String value)
      throws IOException, RefusedJob {
    byte[] jar = Comparison.jarForOracle(write("RUN { return done(" + value + "); }"));
    assertThat(Comparison.of(new Ending.Value(ours), jar).agreement()).isEqualTo(expected);
  }

  private static Ending underOracle(Path job) throws IOException, RefusedJob {
    return Oracle.endOf(Comparison.jarForOracle(job), new Oracle.Way(false, false));
  }

  private Path write(String members) throws IOException {
    String source =
        """
        import java.util.*; import java.util.function.*; import quarry.api.*;
        public record Job() implements Task<String> {
          record Use(int i, IntFunction<Object> body) implements Task<String> { RUN { return done(body.apply(i)); } }
          static Step<String> done(Object value) { return Step.done("" + value); }
          static Step<String> tasks(IntFunction<Object> body) { return Step.all(3, i -> new Use(i, body)).then(Job::done); }
          %s
        }
        """
            .formatted(members)
            .replace("RUN", "public Step<String> run()");
    return Files.writeString(folder.resolve("Job.java"), source);
  }
}
