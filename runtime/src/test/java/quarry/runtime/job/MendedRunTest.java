package quarry.runtime.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import quarry.runtime.codec.PlainValues;
import quarry.wire.Outcome;

/** A failed task runs with edited code, or is refused with the edit that is in the way. */
class MendedRunTest {
  private static final PrintStream SILENT = new PrintStream(OutputStream.nullOutputStream());
  private static final String BUG = "(long) a - b + parts.get(9).sum()";
  private static final String JOB =
      """
      import java.util.*;
      import java.util.function.*;
      import quarry.api.*;
      public record Job(int n) implements Task<Long> {
        enum Sign { PLUS, MINUS }
        record Part(long sum, Sign[] signs) {}
        record Leaf(int i) implements Task<Part> {
          public Step<Part> run() { return Step.done(new Part(i, new Sign[] {Sign.MINUS})); }
        }
        public Step<Long> run() {
          int a = 100 * n, b = n;
          Sign sign = Sign.MINUS;
          return Step.all(List.of(new Leaf(1), new Leaf(2)))
              .then(parts -> Step.done((long) a - b + parts.get(9).sum() + sign.name().length()));
        }
      }
      """;

  @TempDir Path folder;

  @Test
  void theLastJoinKeepsItsValuesThoughEveryNumberInItsBytesHasChanged() throws Exception {
    assertThat(
            mend(
                JOB,
                BUG,
                "-b + a + parts.stream().filter(p -> p.signs()[0] == Sign.MINUS)"
                    + ".mapToLong(p -> p.sum() + new Added(1000).more()).sum()",
                "enum Sign { PLUS, MINUS }",
                "record Added(int more) {} enum Sign { MINUS, NONE, PLUS }",
                "record Part(long sum, Sign[] signs)",
                "record Part(Sign[] signs, long sum)",
                "new Part(i, new Sign[] {Sign.MINUS})",
                "null",
                "int a = 100 * n, b = n;",
                "IntSupplier early = () -> 0; int a = 0 * n, b = early.getAsInt();"))
        .isEqualTo(700L - 7 + 2003 + "MINUS".length());
  }

  @Test
  void aFixThatChangesAConstantsHashCodeCannotLeaveAKeyStale() throws Exception {
    String job =
        """
        import java.util.*;
        import quarry.api.*;
        public record Job(int n) implements Task<Boolean> {
          static class Kind {}
          /* more */
          static final Kind WOLF = new Kind();
          static final Set<Kind> HASHED = null;
          static class Key { final Kind kind = WOLF; final int hash = Objects.hash(kind); }
          public Step<Boolean> run() {
            return Step.forward(() -> Step.done(new Key())).then(key -> Step.done(key.hash / 0 == new Key().hash));
          }
        }
        """;
    String[] fix = {
      " / 0",
      "",
      "/* more */",
      "static class Area {} static final Area AREA = new Area(); static final Object LOCK = new Object();"
    };

    assertThat(mend(job, fix)).isEqualTo(true);
    assertThatThrownBy(() -> mend(job.replace("= null", "= new HashSet<>(List.of(WOLF))"), fix))
        .hasMessageContaining("whose hash code has changed");
  }

  @Test
  void theMendedJoinMayCaptureLessAndSpawnMore() throws Exception {
    assertThat(
            mend(
                JOB,
                "Step.done(" + BUG + " + sign.name().length())",
                "Step.all(List.of(new Leaf(b))).then(more -> Step.done(more.get(0).sum() + 1))"))
        .isEqualTo(8L);
  }

  @Test
  void theFunctionThatMakesAWideJoinsTasksIsMended() throws Exception {
    String wide = JOB.replace("List.of(new Leaf(1), new Leaf(2))", "3, i -> new Leaf(6 / (i - 1))");
    // Only the task that could not be made has failed.
    assertThat(mend(wide, "(i - 1)", "(i + 1)")).hasToString("[{sum=3, signs=[MINUS]}]");
  }

  @Test
  void anEditThatTheTaskCannotFollowIsNamed() {
    assertThatThrownBy(() -> mend(JOB, BUG, "(long) n"))
        .isInstanceOf(RefusedJob.class)
        .hasMessageContaining("a lambda of Job.run now needs 'this'", "[a, b, sign]");
    assertThatThrownBy(() -> mend(JOB, "long sum,", "double sum,", "parts.get(9).sum()", "0"))
        .hasMessageContaining("has changed in Job$Part");
    assertThatThrownBy(() -> mend(JOB, "MINUS", "LESS"))
        .hasMessageContaining("no longer has MINUS");
    assertThatThrownBy(() -> mend(JOB, "Part", "Piece")).hasMessageContaining("Job$Part");
    String twin = ".then(x -> Step.done(x + a + b + sign.ordinal()));";
    assertThatThrownBy(() -> mend(JOB, "length()));", "length()))" + twin, "get(9)", "get(0)"))
        .hasMessageContaining("added or removed");
  }

  @Test
  void aLambdaThatChangesPlacesWithALikeOneIsNotTakenForIt() throws Exception {
    String failing = "return all.then(parts -> Step.done(parts.get(9).sum()));";
    String mended = failing.replace("9", "1");
    String other = "return all.then(parts -> Step.done(-1L));";
    String both = "if (n > 0) " + failing + other;
    String job =
        JOB.replaceFirst(
            "(?s)return (Step.all\\(List.of\\(new Leaf\\(1\\), new Leaf\\(2\\)\\)\\)).*?;",
            "var all = $1; " + both);

    assertThat(mend(job, failing, mended)).isEqualTo(2L);
    for (String doubtful :
        List.of(
            "if (n <= 0) " + other + mended,
            "if (n <= 0) " + other.replace("-1", "-2") + mended,
            "if (n > 0) " + mended + failing,
            "if (n < 0) "
                + other.replace("-1", "-2")
                + other
                + "} static Step<Long> moved(Step<List<Part>> all) {"
                + mended)) {
      assertThatThrownBy(() -> mend(job, both, doubtful))
          .isInstanceOf(RefusedJob.class)
          .hasMessageContaining("Mend it alone");
    }
  }

  @Test
  void lambdasThatDifferOnlyInTheirCasesAreToldApart() throws Exception {
    String join =
        "return all.then(v -> Step.done(switch (v.size()) { case %d -> Job.scale(); default -> -1L; }));";
    String job =
        JOB.replaceFirst(
            "(?s)return (Step.all\\(List.of\\(new Leaf\\(1\\), new Leaf\\(2\\)\\)\\)).*?;\\s*}",
            "var all = $1; if (n < 0) "
                + join.formatted(3)
                + join.formatted(2)
                + "} static long scale() { return Long.parseLong(\"x\"); }");

    assertThatThrownBy(() ->
            mend(
                job,
                "\"x\"",
                "\"5\"",
                "if (n < 0) " + join.formatted(3) + join.formatted(2),
                "if (n >= 0) " + join.formatted(2) + join.formatted(3)))
        .hasMessageContaining("Mend it alone");
    assertThat(mend(job, "\"x\"", "\"5\"")).isEqualTo(5L);
  }

  /** Each case is a job's body, in which «old¦new» is an edit. */
  @TestFactory
  Stream<DynamicTest> aMendGivesTheAnswerOrIsRefused() throws Exception {
    Path file = Path.of(getClass().getResource("/job/mends.java.txt").toURI());
    String[] cases = Files.readString(file).split("(?m)^=== ", -1);
    return Stream.of(cases)
        .skip(1)
        .map(text -> text.split(" // |\n", 3))
        .map(parts -> dynamicTest(parts[0], () -> check(parts[1], cases[0] + parts[2] + "}")));
  }

  private void check(String expected, String source) throws Exception {
    String edit = "«([^¦]*)¦([^»]*)»";
    String old = source.replaceAll(edit, "$1");
    String mended = source.replaceAll(edit, "$2");
    String wanted = expected.substring(expected.indexOf(' ') + 1);
    if (expected.startsWith("gives")) {
      assertThat(mend(old, old, mended)).as(mended).hasToString(wanted);
    } else {
      assertThatThrownBy(() -> mend(old, old, mended), "%s", mended)
          .isInstanceOf(RefusedJob.class)
          .hasMessageContaining(wanted);
    }
  }

  @Test
  void aSearchIsMended() throws Exception {
    String game =
        """
        import java.util.*;
        import quarry.api.*;
        public record Job(int n) implements Task<Integer>, Minimax<Integer> {
          public List<Integer> moves(Integer left) { return left == 0 ? List.of() : List.of(left - 1); }
          public int score(Integer left) { return -1 / left; }
          public Step<Integer> run() { return Step.score(this, n); }
        }
        """;
    assertThat(mend(game, "-1 / left", "-1")).isEqualTo(-1);
  }

  @Test
  void capturesWithNoNamesAreNotMatchedByPosition() throws Exception {
    Path cache = folder.resolve("cache");
    JobPackage job =
        JobPackage.prepare(namelessJar("failing", JOB), List.of("7"), List.of(), cache);
    Outcome failed = SequentialRun.run(job, SILENT).outcome();
    byte[] jar =
        MendedRun.compile(
            namelessJar("mended", JOB.replace(BUG, "(long) -b + a")),
            JobFlags.NONE,
            job.jar(),
            cache);

    assertThatThrownBy(() ->
            MendedRun.run(job.jar(), jar, job.inputs(), failed.getFailure().getTask(), SILENT))
        .isInstanceOf(RefusedJob.class)
        .hasMessageContaining("javac -g");
  }

  private Path namelessJar(String name, String source) throws Exception {
    String file = Files.writeString(folder.resolve("Job.java"), source).toString();
    String classes = folder.resolve(name).toString();
    Path jar = Files.createDirectories(folder.resolve(name + "-jar")).resolve("Job.jar");
    tool("javac", "-cp", System.getProperty("java.class.path"), "-d", classes, file);
    tool("jar", "cfe", jar.toString(), "Job", "-C", classes, ".");
    return jar;
  }

  private static void tool(String name, String... args) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, args))
        .isZero();
  }

  /** The edits are pairs of a text and its replacement. */
  private Object mend(String source, String... edits) throws Exception {
    Path file = Files.writeString(folder.resolve("Job.java"), source);
    JobPackage job = JobPackage.prepare(file, List.of("7"), List.of(), folder.resolve("cache"));
    Outcome failed = SequentialRun.run(job, SILENT).outcome();
    for (int i = 0; i < edits.length; i += 2) {
      assertThat(source).contains(edits[i]);
      source = source.replace(edits[i], edits[i + 1]);
    }
    byte[] jar =
        MendedRun.compile(
            Files.writeString(file, source), JobFlags.NONE, job.jar(), folder.resolve("cache"));
    Outcome mended =
        MendedRun.run(job.jar(), jar, job.inputs(), failed.getFailure().getTask(), SILENT);
    assertThat(mended.hasValue()).as(mended.toString()).isTrue();
    return PlainValues.decode(mended.getValue());
  }
}
