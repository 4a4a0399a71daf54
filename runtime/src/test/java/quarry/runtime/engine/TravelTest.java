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
          siblings      | changes .* .in Use.value at Travel.java:\\d+.* change a copy
          siblings of a maker | changes .* .in Use.value at Travel.java:\\d+.* change a copy
          siblings of a changing maker | changes .* .in Use.value at Travel.java:\\d+.* change a copy
          row of a shared table | changes .* .in Use.value at Travel.java:\\d+.* change a copy
          cousins       | changes .* .in Fill.out at Travel.java:\\d+.* change a copy
          read later    | changes .* .in Fill.out at Travel.java:\\d+.* return the data
          task passed on | changes .* .in Fill.out at Travel.java:\\d+.* return the data
          changed between two tasks | was changed after one task was made .* a copy
          waiters of one slot | changes .* continuation at Travel.java:\\d+.* change a copy
          parts of a slot's value | changes .* .in Fill.out at Travel.java:\\d+.* a waiter all of a slot's value
          change that no waiter reads | changes .* .in Fill.out at Travel.java:\\d+.* a lambda all that it captures
          range of a map | Travel.java:\\d+. cannot travel.* a range of a sorted set or map.* a copy
          set in reverse | Travel.java:\\d+. cannot travel.* a sorted set in reverse.* a copy
          live entry    | Travel.java:\\d+. cannot travel.* Map.Entry.copyOf
          iterator      | Travel.java:\\d+. cannot travel.* the collection and an index
          outdated sublist | Travel.java:\\d+. cannot travel.* changed in size
          static array  | Travel.java:\\d+. changes an array in Travel.WEIGHTS.* read-only
          static list   | Travel.java:\\d+. may change .* in Travel.GROUPS.* read-only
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
  void aViewFollowsTheOriginalThatItTravelsWith() throws Exception {
    for (int view = 0; view < 14; view++) {
      assertThat(answerOf(run("" + view)))
          .as("view %d", view)
          .isEqualTo(PlainRun.of(job, List.of("" + view)).run());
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

  @Test
  void aLambdaAndARowOfATableAreFoundAgain() throws Exception {
    JobPackage source =
        TestJobs.source(
            """
            public record Job() implements Task<String> {
              static final int[][] ROWS = {{1}, {1}};
              record Pick(java.util.function.IntSupplier f, int[] row) implements Task<Pick> {
                public Step<Pick> run() { return Step.done(this); }
              }
              static java.util.function.IntSupplier of(int n) { return () -> n; }
              public Step<String> run() {
                var all = List.of(of(1), of(1));
                return Step.forward(new Pick(all.get(1), ROWS[1]))
                    .then(p -> Step.done("" + all.indexOf(p.f) + Arrays.asList(ROWS).indexOf(p.row)));
              }
            }
            """);
    assertThat(answerOf(source)).isEqualTo("11");
  }

  /** Together the tasks hold more than one step may spawn, unless they share the elements. */
  @Test
  void tasksShareTheElementsOfALargeCollectionAndNotTheCollection() throws Exception {
    JobPackage source =
        TestJobs.source(
            """
            public record Job() implements Task<String> {
              record Word(String text, int n) {}
              record Leaf(List<Word> all, TreeMap<Integer, String> own, Word[] some, int i)
                  implements Task<List<Word>> {
                public Step<List<Word>> run() {
                  if (i % 100 == 0) {
                    own.put(-i, "new");
                    return Step.forward(new Leaf(all, own, some.clone(), i + 1));
                  }
                  Word last = new Word(own.pollFirstEntry().getValue(), own.size());
                  return Step.done(List.of(all.get(i), some[i % 300], last));
                }
              }
              public Step<String> run() {
                List<Word> all = new ArrayList<>();
                TreeMap<Integer, String> map = new TreeMap<>();
                for (int i = 0; i < 2000; i++) all.add(new Word(("w" + i).repeat(200), i));
                for (int i = 1; i < 200; i++) map.put(i, "v" + i);
                Word[] some = all.subList(0, 300).toArray(Word[]::new);
                List<Leaf> leaves = new ArrayList<>();
                for (int i = 0; i < 400; i++) leaves.add(new Leaf(all, new TreeMap<>(map), some, i));
                return Step.all(leaves).then(v -> Step.done("" + v.toString().hashCode()));
              }
            }
            """);
    SequentialRun.Result inline = SequentialRun.run(source, SILENT);
    assertThat(answerOf(inline.outcome())).isEqualTo(PlainRun.of(source, List.of()).run());
    SequentialRun.Result cut = SequentialRun.run(source, Limits.NO_INLINING, SILENT);
    assertThat(cut.outcome()).isEqualTo(inline.outcome());
  }

  @Test
  void aViewThatHasTravelledIsNoArrayList() throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements Task<Integer> {
              record Size(List<Integer> part) implements Task<Integer> {
                public Step<Integer> run() { return Step.done(((ArrayList<Integer>) part).size()); }
              }
              public Step<Integer> run() {
                return Step.forward(new Size(new ArrayList<>(List.of(1, 2, 3)).subList(0, 2)));
              }
            }
            """);
    assertThat(SequentialRun.run(job, TestJobs.SILENT).outcome().hasFailure()).isTrue();
  }
}
