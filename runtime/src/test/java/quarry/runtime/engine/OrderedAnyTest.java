package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.oracle.Runs;
import quarry.wire.Vertex;

/** A true task of an {@code any} does not hide a write that plain Java would have made. */
class OrderedAnyTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Step.any(10, i -> new Try(i, 3, 0, 7, found))",
        "Step.any(5000, i -> new Try(i, 2100, 40, 4900, found))",
        "Step.any(java.util.stream.IntStream.range(0, 100).mapToObj(i -> new Try(i, 40, 1, 90, found)).toList())",
        "Step.anyOf(List.of(Step.forward(new Try(3, 3, -9, 7, found)), Step.done(true)))",
      })
  void aWriteToTheLeftOfTheTrueTaskFailsTheJoin(String join) throws Exception {
    assertThat(end("return " + join + ".then(yes -> Step.done(\"\" + found[0]));"))
        .contains("a task changes an array");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Step.both(any, Step.done(found), (_, it) -> Step.done(\"\" + it[0]))",
        "Step.both(any.then(Step::done), any.then(_ -> Step.done(\"\" + found[0])), (_, it) -> Step.done(it))"
      })
  void alsoIfItIsReadInAnotherPartOfTheStep(String step) throws Exception {
    assertThat(end("var any = Step.any(10, i -> new Try(i, 3, 0, 7, found)); return " + step + ";"))
        .contains("a task changes an array");
  }

  @Test
  void orThroughStaticDataThatAContinuationCaptures() throws Exception {
    assertThat(
            end(
                """
                List<Integer> seen = SEEN;
                return Step.any(9, i -> () -> Step.done(i == 3 ? SEEN.add(i) : i == 7))
                    .then(yes -> Step.done("" + seen.size()));
                """))
        .contains("read-only");
  }

  @Test
  void soDoesAWriteToStaticData() throws Exception {
    assertThat(
            end(
                """
                return Step.any(9, i -> () -> Step.done(i == 3 ? SEEN.add(i) : i == 7))
                    .then(yes -> Step.done("" + SEEN));
                """))
        .contains("read-only");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 3000})
  void aTrueTaskStillOutweighsAnExceptionAndALaterWrite(int count) throws Exception {
    assertThat(
            end(
                """
                Slot<Boolean> slot = new Slot<>("slot");
                Step.any(%d, i -> new Try(i, %<d - 1, 1, %<d - 2, found)).to(slot);
                return Step.both(slot, slot, (a, b) -> Step.done("gives " + a + b + found[0]));
                """
                    .formatted(count)))
        .contains("gives truetrue-1");
  }

  @Test
  void withNoTrueTaskItIsFalseOrTheLeftmostFailure() throws Exception {
    String join =
        "return Step.any(200, i -> new Try(i, -1, %d, -1, found)).then(b -> Step.done(\"gives \" + b + found[0]));";
    assertThat(end(join.formatted(-9))).contains("gives false-1");
    assertThat(end(join.formatted(127))).contains("at 127");
  }

  @Test
  void aWriteThatOnlyAnOuterTaskReadsIsNotHiddenEither() throws Exception {
    assertThat(
            end(
                """
                Task<Boolean> search = () -> Step.any(10, i -> new Try(i, 3, -9, 7, found));
                return Step.forward(search).then(yes -> Step.done("" + found[0]));
                """))
        .contains("a task changes an array");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Step.any(2, i -> () -> Step.done(i == 0 ? found[0]++ > 0 : found[0] < 0))",
        "Step.any(10, i -> new Try(i, 3, 3, 7, found))",
        "Step.any(2, i -> () -> Step.done(i == 1 || box.cells[0]++ > 0))",
        "Step.any(2, i -> () -> Step.done(i == 1 || List.of(1).toArray(boxes) == null))",
        "Step.any(2, i -> () -> Step.done(i == 1 || new long[(found[0] = 1) << 27].length == 0))",
        "Step.any(2, i -> () -> Step.done(i == 0 ? !SEEN.add(1) : SEEN.isEmpty()))",
        "Step.any(2, i -> () -> Step.done(i == 0 ? !list.add(1) : list.isEmpty()))",
        "Step.any(2, i -> () -> Step.done(i == 1 || java.util.stream.Stream.of(1).collect(java.util.stream.Collectors.toCollection(() -> list)).isEmpty()))",
        "Step.any(2, i -> () -> Step.any(2, j -> () -> Step.done(0).then(_ -> Step.forward(new Try(2 * i + j, 1, -9, 3, found)))))",
      })
  void norIsOneThatNoContinuationReads(String join) throws Exception {
    assertThat(
            end(
                "var list = new ArrayList<Integer>(); var boxes = new Integer[1]; record Box(long[] cells) {} var box = new Box(new long[1]); return Step.<Boolean>forward(() -> "
                    + join
                    + ").then(yes -> Step.done(\"\" + yes));"))
        .containsPattern("a task changes|read-only");
  }

  @Test
  void itsStepsPassTheirChecksThoughItsTasksShareALargeArray() throws Exception {
    assertThat(
            end(
                """
                int[] large = new int[100_000];
                Task<Boolean> search = () -> Step.any(3, i -> () -> Step.done(i == 2 + (large[5] = 0)));
                return Step.forward(search).then(yes -> Step.done("gives " + yes + large[5]));
                """))
        .contains("gives true0");
  }

  private static final String RING =
      """
      record Ring(int at, int size, int writes, int[] found) implements SharedTask<Boolean> {
        public Step<Boolean> run() {
          if (at == 9) return Step.done(false);
          return Step.any(List.of(new Ring((at + 1) % size, size, writes, found), new Try(at, writes, -9, 2, found)));
        }
      }
      """;

  @Test
  void norOneBelowSharedTasks() throws Exception {
    assertThat(
            end(
                RING
                    + "return Step.forward(new Ring(0, 10, 5, found)).then(_ -> Step.done(\"\" + found[0]));"))
        .contains("a task changes an array");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Step.forward(new Ring(3, 6, -9, found))",
        "Step.all(40, i -> new Ring(i % 6, 6, -9, found))"
      })
  void aLaterTaskStillDecidesACycle(String step) throws Exception {
    assertThat(end(RING + "return " + step + ".then(yes -> Step.done(\"gives \" + yes));"))
        .containsPattern("gives .?true")
        .doesNotContain("false");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "own[0]++;",
        "class Walker { final List<Integer> path; Walker(List<Integer> it) { path = it; } void go() { path.add(1); } } new Walker(new ArrayList<>(list)).go();",
        "List<Integer> more = new ArrayList<>(list); more.add(1); list.forEach(more::add);",
        "int[][] copy = new int[2][]; for (int i = 0; i < 2; i++) copy[i] = own.clone(); copy[0][0] = 1;",
        "var set = list.stream().collect(java.util.stream.Collectors.toCollection(TreeSet::new));",
      })
  void aSearchThatChangesOnlyItsOwnDataWaitsForNoTask(String statements) throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements Task<Boolean> {
              record Try(int[] own, List<Integer> list) implements Task<Boolean> {
                public Step<Boolean> run() { %s return Step.done(list.isEmpty()); }
              }

              public Step<Boolean> run() {
                List<List<Integer>> lists = List.of(new ArrayList<>());
                lists.get(0).add(1);
                return Step.any(List.of(new Try(new int[1], lists.get(0)), new Try(new int[1], lists.get(0))));
              }
            }
            """
                .formatted(statements));
    var report =
        TestJobs.with(
            TestJobs.load(job),
            it -> TestHost.step(it, job.root(), new Limits(1, Limits.STANDARD.taskFuel())));
    assertThat(report.getGraph().getVerticesList())
        .extracting(Vertex::getKind)
        .contains(Vertex.Kind.ANY)
        .doesNotContain(Vertex.Kind.FIRST);
  }

  @Test
  void aSearchThatChangesOnlyItsOwnCopyHoldsNoTrueTaskUp() throws Exception {
    String job =
        """
        public record Job() implements Task<Boolean> {
          static final class Board {
            final int[] rows;
            Board(int[] from) { rows = from.clone(); }
            Board with(int column) { Board next = new Board(rows); next.put(column); return next; }
            void put(int column) { rows[0] = column; }
          }

          record Search(Board board, int n) implements Task<Boolean> {
            public Step<Boolean> run() {
              return n < 0 ? Step.done(true) : Step.forward(new Search(board.with(n), n + 1));
            }
          }

          public Step<Boolean> run() {
            Board board = new Board(new int[1]);
            return Step.any(List.of(new Search(board, 0), new Search(board, -1)));
          }
        }
        """;
    assertThat(TestJobs.answerOf(TestJobs.source(job))).isEqualTo(true);
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, 1000})
  void aTaskWithNoEndThatOnlyMayWriteDoesNotFailTheJoin(long stepCalls) throws Exception {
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
    Limits limits = new Limits(stepCalls, Limits.STANDARD.taskFuel());
    var result =
        TestJobs.with(
            TestJobs.load(job), it -> SequentialRun.run(it, job.root(), limits, TestJobs.SILENT));
    assertThat(TestJobs.answerOf(result.outcome())).isEqualTo(true);
  }

  private static String end(String body) throws Exception {
    String job =
        """
        public record Job() implements Task<String> {
          static final List<Integer> SEEN = new ArrayList<>();

          record Try(int i, int writes, int throwsAt, int isTrue, int[] found) implements Task<Boolean> {
            public Step<Boolean> run() {
              if (i == writes) found[0] = i;
              if (i == throwsAt || i == throwsAt + 1) throw new IllegalStateException("at " + i);
              return Step.done(i == writes || i == isTrue);
            }
          }

          public Step<String> run() {
            int[] found = {-1};
            %s
          }
        }
        """
            .formatted(body);
    Runs runs = Runs.of(TestJobs.source(job).jar(), Runs.Ways.MANY);
    assertThat(runs.otherwise()).isEmpty();
    return runs.underRun().toString();
  }
}
