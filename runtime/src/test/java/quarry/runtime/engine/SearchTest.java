package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.model.Join;
import quarry.model.Named;
import quarry.model.Rope;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.MemoryDepot;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.search.Memory;
import quarry.wire.Failure;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.Task;

class SearchTest {
  private static final int SEEDS = Integer.getInteger("search.seeds", 1);

  @ParameterizedTest
  @CsvSource({
    "TREE, 60, 15, 8",
    "GAME, 30, 30, 8",
    "CYCLIC_GAME, 48, 6, 8",
    "FAR_GAME, 20, 60, 4",
    "SHARED, 40, 150, 8",
    "LONG_SHARED, 9, 20, 4",
    "CYCLIC_SHARED, 30, 5, 1",
    "CYCLIC_SHARED, 60, 150, 2",
    "DEEP_SHARED, 120, 150, 2"
  })
  void anyCrowdFindsWhatBruteForceDoes(String kind, int seeds, long tickMs, int stepsEach)
      throws Exception {
    Program program = TestJobs.load(TestJobs.resource("Woods", kind, "0", "true"));
    Set<Boolean> failed = new HashSet<>();
    int steps = 0;
    int rounds = 0;
    int confirmed = 0;
    for (long seed = 0; seed < (long) seeds * SEEDS; seed++) {
      String expected = (String) TestJobs.answerOf(alone(program, root(program, kind, seed, true)));
      Task root = root(program, kind, seed, false);
      if (kind.equals("DEEP_SHARED")) {
        root = withLevelsLeft(1 + (int) (seed % 12), root, program);
      }
      Outcome outcome = alone(program, root);
      if (kind.equals("FAR_GAME")) {
        assertThat(outcome.hasValue() ? TestJobs.answerOf(outcome) : "failed")
            .as("seed %d", seed)
            .isIn(List.of(expected.split("\\|", -1)));
      } else if (outcome.equals(Join.ENDLESS)) {
        assertThat(expected).as("seed %d", seed).isEqualTo("endless");
      } else if (outcome.hasValue() || kind.equals("TREE")) {
        Object answer =
            outcome.hasValue() ? TestJobs.answerOf(outcome) : outcome.getFailure().getMessage();
        assertThat(answer).as("seed %d", seed).isEqualTo(expected);
      } else {
        assertThat(expected).as("seed %d: %s", seed, outcome).isEqualTo("failed");
      }
      Crowd crowd = new Crowd(program, seed, tickMs * 1_000_000);
      Task task = root;
      Outcome together = TestJobs.with(program, _ -> crowd.solve(task));
      assertThat(together).as("seed %d", seed).isEqualTo(outcome);
      steps += crowd.steps;
      if (seed % 5 == 0) {
        Outcome inRounds = TestJobs.with(program, _ -> crowd.solveInRounds(task));
        assertThat(inRounds).as("seed %d", seed).isEqualTo(outcome);
      }
      failed.add(outcome.hasFailure());
      rounds += crowd.rounds;
      confirmed += crowd.spoiltCutsConfirmed;
    }
    assertThat(failed).hasSize(2);
    assertThat(steps).isGreaterThan(stepsEach * seeds);
    assertThat(confirmed).isPositive();
    assertThat(rounds > 0).isEqualTo(!kind.equals("DEEP_SHARED"));
  }

  /** Each position is bounded from below, from above, on both sides or not, and often tightly. */
  @Test
  void trueBoundsNeverChangeAScoreOrABestMove() throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements Task<List<List<BestMove<Integer>>>> {
              record Game(int seed, boolean bounded) implements Minimax<Integer> {
                int pick(int at, int salt, int bound) {
                  return new SplittableRandom(seed * 7919L + at * 31 + salt).nextInt(bound);
                }
                public List<Integer> moves(Integer at) {
                  List<Integer> moves = new ArrayList<>();
                  for (int i = at > 20 ? 0 : 2 + pick(at, 0, 3); i > 0; i--) moves.add(4 * at + i);
                  return moves;
                }
                public int score(Integer at) { return pick(at, 1, 7) - 3; }
                int value(int at) { return moves(at).stream().mapToInt(next -> -value(next)).max().orElse(score(at)); }
                public int atLeast(Integer at) { return bounded && pick(at, 2, 3) > 0 ? value(at) - pick(at, 3, 2) : -MAX_SCORE; }
                public int atMost(Integer at) { return bounded && pick(at, 4, 3) > 0 ? value(at) + pick(at, 5, 2) : MAX_SCORE; }
                BestMove<Integer> plain() {
                  return new BestMove<>(value(0), moves(0).stream().filter(next -> -value(next) == value(0)).findFirst());
                }
              }
              public Step<List<List<BestMove<Integer>>>> run() {
                List<Step<List<BestMove<Integer>>>> games = new ArrayList<>();
                for (int seed = 0; seed < 100; seed++) {
                  Game game = new Game(seed, false);
                  games.add(Step.allOf(List.of(Step.done(game.plain()), Step.bestMove(game, 0), Step.bestMove(new Game(seed, true), 0))));
                }
                return Step.allOf(games);
              }
            }
            """);
    assertThat((List<?>) TestJobs.answerOf(job))
        .hasSize(100)
        .allSatisfy(answers -> assertThat(Set.copyOf((List<?>) answers)).hasSize(1));
  }

  @Test
  void aSolutionAndABestMoveAreValuesWithNamedParts() throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements Task<List<Object>> {
              record Nim() implements Minimax<Integer>, BranchAndBound<Integer> {
                public List<Integer> moves(Integer n) { return n > 1 ? List.of(n - 1, n - 2) : n > 0 ? List.of(0) : List.of(); }
                public int score(Integer n) { return -1; }
                public double bound(Integer n) { return n == 0 ? 2.5 : 0; }
                public boolean isSolution(Integer n) { return n == 0; }
                public List<Integer> branches(Integer n) { return moves(n); }
              }
              public Step<List<Object>> run() {
                return Step.allOf(List.<Step<?>>of(
                    Step.bestMove(new Nim(), 500), Step.score(new Nim(), 300), Step.minimum(new Nim(), 2)));
              }
            }
            """);
    assertThat(TestJobs.answerOf(job))
        .isEqualTo(
            List.of(
                Map.of("score", 1, "move", 498),
                -1,
                Map.of("cost", 2.5, "path", List.of(2, 1, 0))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int[][] it       | new int[2][2]       | it[1][0]++                             | read-only
          int[] it         | new int[2]          | Arrays.fill(it, 1)                     | read-only
          List<long[]> it  | List.of(new long[1])| it.get(0)[0] = 1                       | read-only
          List<Integer> it | new ArrayList<>()   | it.add(1)                              | List.copyOf
          Object it        | null                | if (n > 3) return Double.NaN           | not a number
          Object it        | null                | n++                                    | 10,000 branches deep
          """)
  void aMistakeFailsWithItsCause(String field, String data, String statement, String message)
      throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements Task<Object> {
              record Problem(%s) implements BranchAndBound<Integer> {
                public double bound(Integer n) { %s; return 0; }
                public boolean isSolution(Integer n) { return false; }
                public List<Integer> branches(Integer n) { return List.of(n + 1, n + 1); }
              }
              public Step<Object> run() { return Step.minimum(new Problem(%s), 0).then(Step::done); }
            }
            """
                .formatted(field, statement, data));
    Failure failure = SequentialRun.run(job, TestJobs.SILENT).outcome().getFailure();
    assertThat(failure.getMessage()).contains(message);
    assertThat(alone(TestJobs.load(job), failure.getTask()).getFailure().getMessage())
        .isEqualTo(failure.getMessage());
  }

  @ParameterizedTest
  @CsvSource({"50000, 50000", "100001, nested more than 100"})
  void aSharedValueNeverHidesTheLimitOnDepth(int detour, String expected) throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job(int detour) implements Task<Integer> {
              record Down(int left) implements SharedTask<Integer> {
                public Step<Integer> run() { return left == 0 ? Step.done(0) : Step.forward(new Down(left - 1)); }
              }
              record Detour(int left) implements Task<Integer> {
                public Step<Integer> run() { return Step.forward(left == 0 ? new Down(200) : new Detour(left - 1)); }
              }
              public Step<Integer> run() {
                return Step.all(List.of(new Down(200), new Detour(detour - 100))).then(_ -> Step.done(detour));
              }
            }
            """,
            "" + detour);
    Outcome outcome = SequentialRun.run(job, TestJobs.SILENT).outcome();
    Object answer =
        outcome.hasValue() ? TestJobs.answerOf(outcome) : outcome.getFailure().getMessage();
    assertThat(answer.toString()).contains(expected);
  }

  @ParameterizedTest
  @CsvSource({"true, 8", "false, 8", "true, 5000"})
  void aLongSharedTaskRunsOnceInAllTheCrowd(boolean worksFirst, int valueLongs) throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job(int n, boolean worksFirst, int longs) implements SharedTask<long[]> {
              long[] work(long seed) {
                for (int i = 0; i < 2_000_000; i++) seed = seed * 31 + i;
                long[] value = new long[longs];
                Arrays.fill(value, seed);
                return value;
              }
              public Step<long[]> run() {
                long[] own = worksFirst ? work(n) : new long[1];
                List<Job> parts = new ArrayList<>();
                for (int less : new int[] {1, 3, 4}) if (n >= less) parts.add(new Job(n - less, worksFirst, longs));
                return Step.all(parts).then(values -> {
                  long sum = own[0];
                  for (long[] value : values) sum = 7 * sum + value[longs - 1];
                  Arrays.fill(own, sum);
                  return Step.done(worksFirst ? own : work(sum));
                });
              }
            }
            """,
            "20",
            "" + worksFirst,
            "" + valueLongs);
    Program program = TestJobs.load(job);
    Crowd crowd = new Crowd(program, 1, 20_000_000).withoutLiars();
    List<Long> longSteps = new ArrayList<>();
    crowd.watcher =
        (_, report) -> longSteps.add(report.hasOutcome() ? report.getFuel() / 10_000_000 : 0);
    Outcome together = TestJobs.with(program, _ -> crowd.solve(job.root()));
    assertThat(Named.readInto(together, TestHost.DEPOT)).isEqualTo(alone(program, job.root()));
    assertThat(longSteps).filteredOn(fuel -> fuel > 0).hasSize(21);
  }

  /** Each call spoils its copy. With {@code twice} a node holds one array in two places. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPositionOfArraysAndListsIsCopiedWhole(boolean twice) throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job(boolean twice) implements Task<List<Integer>> {
              enum Side { LEFT, RIGHT }
              record Heaps(int[][] big, byte[] small, byte[] same, List<Integer> more, Side side) {}
              record Nim(boolean twice) implements Minimax<Heaps> {
                Heaps of(int[] n, Side side) {
                  byte[] small = {(byte) n[2]};
                  return new Heaps(new int[][] {{n[0]}, {n[1]}}, small, twice ? small : small.clone(), new ArrayList<>(List.of(n[3])), side);
                }
                public int atMost(Heaps h) {
                  h.big[0][0] = h.small[0] = 99;
                  h.more.clear();
                  return (h.same[0] == 99) == twice ? 1 : -1;
                }
                public List<Heaps> moves(Heaps h) {
                  int[] n = {h.big[0][0], h.big[1][0], h.small[0], h.more.getFirst()};
                  List<Heaps> moves = new ArrayList<>();
                  for (int i = 0; i < 4; i++) {
                    for (int[] m = n.clone(); m[i]-- > 0; ) moves.add(of(m, Side.values()[1 - h.side.ordinal()]));
                  }
                  return moves;
                }
                public int score(Heaps h) { return -1; }
              }
              public Step<List<Integer>> run() {
                Nim nim = new Nim(twice);
                return Step.allOf(List.of(
                    Step.score(nim, nim.of(new int[] {1, 3, 5, 7}, Side.LEFT)),
                    Step.score(nim, nim.of(new int[] {2, 3, 5, 7}, Side.LEFT))));
              }
            }
            """,
            "" + twice);
    Program program = TestJobs.load(job);
    Crowd crowd = new Crowd(program, 1, 60_000_000);
    Outcome together = TestJobs.with(program, _ -> crowd.solve(job.root()));
    assertThat(TestJobs.answerOf(together)).isEqualTo(List.of(-1, 1));
  }

  @Test
  void roundsHandBackWhatTheyCannotCarry() throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job(int n) implements SharedTask<Integer> {
              record Nim() implements Minimax<Integer> {
                public List<Integer> moves(Integer n) { return n > 1 ? List.of(n - 1, n - 2) : List.of(); }
                public int score(Integer n) { return -1; }
              }
              public Step<Integer> run() {
                Arrays.fill(new long[4_000_000], 1);
                return n < 2 ? Step.score(new Nim(), 30 + n) : Step.both(Step.forward(new Job(n - 1)), Step.forward(new Job(n - 2)), (a, b) -> Step.done(3 * a + b));
              }
            }
            """,
            "4");
    Program program = TestJobs.load(job);
    Outcome expected = alone(program, job.root());
    assertThat(expected.hasValue()).isTrue();
    List<Crowd> crowds =
        IntStream.rangeClosed(1, 4).mapToObj(seed -> new Crowd(program, seed, 20_000_000)).toList();
    for (Crowd crowd : crowds) {
      assertThat(TestJobs.<Outcome>with(program, _ -> crowd.solve(job.root()))).isEqualTo(expected);
    }
    // A liar's cut may ask for the outcome at once, and so spare the rounds.
    assertThat(crowds.stream().filter(crowd -> crowd.rounds > 0).count()).isGreaterThan(2);
    Crowd honest = new Crowd(program, 1, 20_000_000).withoutLiars();
    assertThat(TestJobs.<Outcome>with(program, _ -> honest.solve(job.root()))).isEqualTo(expected);
    assertThat(honest.rounds).isPositive();
  }

  @Test
  void adviceSparesACheckerMostOfTheSearch() throws Exception {
    JobPackage job = TestJobs.prepare(TestJobs.ROOT.resolve("examples/Score.java"), "5", "5", "-");
    Program program = TestJobs.load(job);
    long[] visits = new long[2];
    Crowd crowd = new Crowd(program, 1, 1).withoutLiars();
    crowd.watcher =
        (task, report) -> {
          for (int i = 0; i < 2; i++) {
            StepOrder.Builder check = TestHost.order(task).setMaxFuel(report.getFuel());
            check.setAdvice(i == 0 ? ByteString.EMPTY : report.getAdvice());
            visits[i] +=
                TestHost.run(program.with(new Memory()), check, () -> 0).getFirst().getTasks();
          }
        };
    TestJobs.with(program, _ -> crowd.solve(job.root()));
    assertThat(visits[1]).isLessThan(visits[0] / 2);
  }

  static Task root(Program program, String kind, long seed, boolean brute) throws Exception {
    return TestJobs.with(
        program,
        _ -> {
          Object[] kinds = TestJobs.classNamed(program.code(), "Woods$Kind").getEnumConstants();
          Object constant =
              List.of(kinds).stream()
                  .filter(it -> it.toString().equals(kind))
                  .findAny()
                  .orElseThrow();
          return program.root(TestJobs.record(program, "Woods", constant, seed, brute));
        });
  }

  static Outcome alone(Program program, Task root) throws Exception {
    return TestJobs.with(
        program, _ -> SequentialRun.run(program, root, Limits.STANDARD, TestJobs.SILENT).outcome());
  }

  private static Task withLevelsLeft(int levels, Task root, Program program) {
    int base = Limits.maxDepth(program.codec()) - Limits.MAX_TASK_DEPTH;
    return new WireTasks(program.codec(), new MemoryDepot())
        .task(Rope.parse(root.getBody()), Limits.MAX_TASK_DEPTH - levels, base);
  }
}
