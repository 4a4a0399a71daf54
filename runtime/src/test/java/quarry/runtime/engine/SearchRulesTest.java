package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.api.Minimax;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.wire.Outcome;

/** What the manual says of a search's methods. */
class SearchRulesTest {
  /** Each method uses its node up. One kind of node is copied, and the other is encoded. */
  @ParameterizedTest
  @ValueSource(strings = {"ArrayList", "TreeSet"})
  void eachCallHasItsOwnCopyAndAllHaveTheVisitsMarkedFields(String holder) throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements Task<List<Object>> {
              record Node(Collection<Integer> one) {}
              @PerTask static int bounded = -1;
              static Node of(int n) { return new Node(new %s<>(List.of(n))); }
              static int take(Node node) { int n = node.one.iterator().next(); node.one.clear(); return n; }
              record Rules() implements BranchAndBound<Node>, Minimax<Node> {
                public double bound(Node node) { return bounded = take(node); }
                public boolean isSolution(Node node) { return take(node) > 3; }
                public List<Node> branches(Node node) { return List.of(of(take(node) + bounded + 1)); }
                public int atLeast(Node node) { return -take(node) - 9; }
                public int atMost(Node node) { return take(node) + 9; }
                public List<Node> moves(Node node) { return take(node) == 0 ? List.of(of(4), of(2)) : List.of(); }
                public int score(Node node) { return take(node); }
              }
              public Step<List<Object>> run() {
                return Step.allOf(List.<Step<?>>of(
                    Step.minimum(new Rules(), of(0)).then(best -> Step.done("" + best.get().path())),
                    Step.bestMove(new Rules(), of(0)).then(best -> Step.done(best.score() + " " + best.move().get().one))));
              }
            }
            """
                .formatted(holder));

    assertThat(TestJobs.answerOf(job))
        .isEqualTo(
            List.of("[Node[one=[0]], Node[one=[1]], Node[one=[3]], Node[one=[7]]]", "-2 [2]"));
  }

  /** From -1, the one move leads to that start, and so loses. */
  @ParameterizedTest
  @ValueSource(ints = {0, -1})
  void aWinOfTheHighestScoreEndsTheSearch(int start) throws Exception {
    assertThat(fuelOfAWinAtOnce(Minimax.MAX_SCORE, start))
        .isLessThan(2 * fuelOfAWinAtOnce(Minimax.MAX_SCORE - 1, start));
  }

  /** The first move wins, and the second begins a long game. */
  private static long fuelOfAWinAtOnce(int win, int start) throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job(int win, int start) implements Task<Integer>, Minimax<Integer> {
              public List<Integer> moves(Integer at) { return at < 0 ? List.of(0) : at == 1 || at > 1 << 28 ? List.of() : List.of(2 * at + 1, 2 * at + 2); }
              public int score(Integer at) { return at == 1 ? -win : 0; }
              public int atMost(Integer at) { return win; }
              public Step<Integer> run() { return Step.score(this, start); }
            }
            """,
            "" + win,
            "" + start);
    assertThat(TestJobs.answerOf(job)).isEqualTo(start < 0 ? -win : win);
    Program program = TestJobs.load(job);
    return TestJobs.with(
        program,
        _ -> SequentialRun.run(program, job.root(), Limits.STANDARD, TestJobs.SILENT).fuel());
  }

  /** The root has two moves, to positions with these scores. One with 13 throws. */
  @ParameterizedTest
  @CsvSource({
    "-2147483646, -2147483647, 2147483647, 'above 1,000,000,000'",
    "-2147483648, 0, 1000000000, 'above 1,000,000,000'",
    "2147483647, 1000000001, 2147483647, 'below -1,000,000,000'",
    "2147483647, 7, 2147483647, -7 by 2",
    "1000000001, 1000000000, 2147483647, -1000000000 by 2",
    "-1000000000, 13, 2147483647, 1000000000 by 1",
    "13, 1000000001, 2147483647, IllegalStateException",
    "0, -2147483648, 500, 500 by 2",
    "0, -1000000000, 1000000000, 1000000000 by 2",
    "-1000000000, 13, 1000000000, 1000000000 by 1",
    "1000000000, 1000000000, 1000000000, -1000000000 by 1",
    "2147483647, 1000000001, 1000000000, 'below -1,000,000,000'",
    "2147483647, 7, 1000000000, -7 by 2",
    "1000000005, 1000000000, 1000000000, -1000000000 by 2",
    "13, 5, 1000000000, IllegalStateException",
    "-1000000000, -1000000001, 2147483647, 'above 1,000,000,000'"
  })
  void aScoreIsExactOrTheSearchNamesTheLimit(String first, String second, String most, String end)
      throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job(int first, int second, int most) implements Task<String>, Minimax<Integer> {
              public List<Integer> moves(Integer at) { return at == 0 ? List.of(1, 2) : List.of(); }
              public int score(Integer at) {
                int score = at == 1 ? first : second;
                if (score == 13) throw new IllegalStateException();
                return score;
              }
              public int atMost(Integer at) { return at == 0 ? most : MAX_SCORE; }
              public Step<String> run() {
                return Step.bestMove(this, 0).then(best -> Step.done(best.score() + " by " + best.move().get()));
              }
            }
            """,
            first,
            second,
            most);
    Program program = TestJobs.load(job);
    Outcome outcome = SearchTest.alone(program, job.root());

    assertThat(outcome.hasValue() ? "" + TestJobs.answerOf(outcome) : "" + outcome.getFailure())
        .contains(end);
    assertThat(
            TestJobs.<Outcome>with(program, _ -> new Crowd(program, 1, 1 << 28).solve(job.root())))
        .isEqualTo(outcome);
    if (outcome.hasFailure()) {
      assertThat(
              SearchTest.alone(program, outcome.getFailure().getTask()).getFailure().getMessage())
          .isEqualTo(outcome.getFailure().getMessage());
    }
  }
}
