package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.runtime.job.TestJobs.SILENT;
import static quarry.runtime.job.TestJobs.answerOf;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.PlainRun;
import quarry.runtime.job.Replay;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.wire.Failure;
import quarry.wire.Outcome;
import quarry.wire.Task;

/** What passes between tasks means what it means in plain Java, or the task fails and says why. */
class TravelTest {
  private static JobPackage job;
  private static Program program;

  @BeforeAll
  static void load() throws Exception {
    job = TestJobs.resource("Travel", "none");
    program = TestJobs.load(job);
  }

  static Stream<String> plainCases() throws IOException {
    String source =
        Files.readString(TestJobs.ROOT.resolve("runtime/src/test/resources/jobs/Travel.java"));
    return Pattern.compile("case \"(.+?)\":").matcher(source).results().map(name -> name.group(1));
  }

  private static Outcome run(String name) throws Exception {
    Object root = TestJobs.record(program, "Travel", name);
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
  @MethodSource("plainCases")
  void theValueIsThatOfPlainJava(String name) throws Exception {
    assertThat(answerOf(run(name))).isEqualTo(PlainRun.of(job, List.of(name)).run());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          picked        | Travel.java:\\d+. asks whether two equal objects .* with equals
          twins         | Travel.java:\\d+. asks whether two equal objects .* with equals
          found again   | Travel.java:\\d+. asks whether two equal objects .* Arrays.equals
          late maker    | changes what it captures.* make the tasks in a loop
          evicting map  | Travel.\\d+ .in Give.value at Travel.java:\\d+. cannot travel
          tally         | changes .* .in Use.value at Travel.java:\\d+.* return the data
          filled below  | changes .* .in Fill.out at Travel.java:\\d+.* return the data
          sorted in place | changes .* .in Use.value at Travel.java:\\d+.* return the data
          gathered      | changes .* .captured by the lambda at Travel.java:\\d+.* return the data
          """)
  void whatHasNoPlainValueFailsAndSaysWhatToWrite(String name, String message) throws Exception {
    assertThat(run(name).getFailure().getMessage()).containsPattern(message);
  }

  @Test
  void aViewThatNoLongerFollowsItsOriginalFailsTheTaskThatCouldTell() throws Exception {
    for (int view = 0; view < 14; view++) {
      assertThat(run("" + view).getFailure().getMessage())
          .as("view %d", view)
          .contains("make the view in the task that uses it");
    }
  }

  @Test
  void aMakersExceptionIsOnlyThatTasksFailure() throws Exception {
    assertThat(answerOf(run("maker throws left of true"))).isEqualTo("true");
    Failure failure = run("maker throws").getFailure();
    assertThat(failure.getMessage()).isEqualTo("out of range");
    Replay replay = Replay.run(job.jar(), job.inputs(), failure.getTask(), SILENT);
    assertThat(replay.thrown().getFirst().message()).isEqualTo("out of range");
  }
}
