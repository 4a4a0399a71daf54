package quarry.runtime.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.oracle.Runs;
import quarry.wire.Vertex;

/** The tasks of an {@code any} have no order. If one is true, the others count as never run. */
class AnyTest {
  private static final String JOB =
      """
      public record Job() implements Task<String> {
        record Try(int i, int writes, int throwsAt, int isTrue, int[] found) implements Task<Boolean> {
          public Step<Boolean> run() {
            if (i == writes) found[0] = i;
            if (i == throwsAt || i == throwsAt + 1) throw new IllegalStateException("at " + i);
            return Step.done(i == writes || i == isTrue);
          }
        }

        record Ring(int at, int[] found) implements SharedTask<Boolean> {
          public Step<Boolean> run() {
            return Step.any(List.of(new Ring((at + 1) %% 6, found), new Try(at, -1, -9, 2, found)));
          }
        }

        public Step<String> run() {
          int[] found = {-1};
          return %s.then(yes -> Step.done("gives " + yes + found[0]));
        }
      }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Step.any(10, i -> new Try(i, 3, 0, 7, found)) | gives true-1",
        "Step.any(3000, i -> new Try(i, 2999, 1, 2998, found)) | gives true-1",
        "Step.any(10, i -> new Try(i, 3, -9, -1, found)) | a task changes an array",
        "Step.attempt(() -> Step.any(200, i -> new Try(i, 150, 0, -1, found))) | a task changes an array",
        "Step.any(200, i -> new Try(i, -1, -9, -1, found)) | gives false-1",
        "Step.any(200, i -> new Try(i, -1, 127, -1, found)) | at 127",
        "Step.forward(new Ring(3, found)) | gives true-1",
        "Step.all(40, i -> new Ring(i % 6, found)).then(all -> Step.done(all.contains(false))) | gives false-1"
      })
  void itHasOneEndHoweverItIsCut(String join, String end) throws Exception {
    Runs runs = Runs.of(TestJobs.source(JOB.formatted(join)).jar(), Runs.Ways.MANY);
    assertThat(runs.otherwise()).isEmpty();
    assertThat(runs.underRun().toString()).contains(end);
  }

  @Test
  void aSequentialRunNamesTheWriteThatItPassesOver() throws Exception {
    assertThat(printedBy("Step.any(10, i -> new Try(i, 3, 0, 7, found))"))
        .contains("counts as never run", "a task changes an array", "Job.java:");
    assertThat(printedBy("Step.any(10, i -> new Try(i, -1, 0, 7, found))")).isEmpty();
  }

  private static String printedBy(String join) throws Exception {
    var printed = new ByteArrayOutputStream();
    SequentialRun.run(TestJobs.source(JOB.formatted(join)), new PrintStream(printed, true, UTF_8));
    return printed.toString(UTF_8);
  }

  @Test
  void aSearchThatUndoesItsChangesHoldsNoTrueTaskUp() throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements Task<Boolean> {
              record Search(int[] board, int n) implements Task<Boolean> {
                public Step<Boolean> run() {
                  board[0]++;
                  board[0]--;
                  return n < 0 ? Step.done(true) : Step.forward(new Search(board, n + 1));
                }
              }

              public Step<Boolean> run() {
                int[] board = {0};
                return Step.any(List.of(new Search(board, 0), new Search(board, -1)));
              }
            }
            """);
    var report =
        TestJobs.with(
            TestJobs.load(job),
            it -> TestHost.step(it, job.root(), new Limits(1, Limits.STANDARD.taskFuel())));
    assertThat(report.getGraph().getVerticesList())
        .extracting(Vertex::getKind)
        .contains(Vertex.Kind.ANY)
        .doesNotContain(Vertex.Kind.FIRST);
    assertThat(TestJobs.answerOf(job)).isEqualTo(true);
  }
}
