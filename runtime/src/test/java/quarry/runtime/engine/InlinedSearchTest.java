package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.model.Join;
import quarry.model.Named;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.search.Memory;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** Below a shared task, a search or a checked task gives the same inlined as it does apart. */
class InlinedSearchTest {
  private static final int SEEDS = 24 * Integer.getInteger("search.seeds", 1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void cyclesThroughThemGiveWhatBruteForceDoes(int depth) throws Exception {
    Program program = TestJobs.load(TestJobs.resource("Tolls", "0", "1", "true"));
    Set<Long> kinds = new HashSet<>();
    for (long seed = 0; seed < SEEDS; seed++) {
      long expected = (Long) TestJobs.answerOf(alone(program, tolls(program, seed, 12, true, 0)));
      Task root = tolls(program, seed, 12, false, depth);
      Outcome outcome = alone(program, root);
      if (expected >= 0) {
        assertThat(TestJobs.answerOf(outcome)).as("seed %d", seed).isEqualTo(expected);
      } else {
        assertThat(outcome.getFailure().getMessage())
            .as("seed %d", seed)
            .contains(expected == -1 ? "need itself" : "a broken game");
      }
      assertThat(together(program, root, seed)).as("seed %d", seed).isEqualTo(outcome);
      kinds.add(Math.min(0, expected));
    }
    assertThat(kinds).hasSize(3);
  }

  @Test
  void theyMeetTheLimitOnDepthAlike() throws Exception {
    Program program = TestJobs.load(TestJobs.resource("Tolls", "0", "1", "true"));
    Set<Boolean> tooDeep = new HashSet<>();
    for (long seed = 0; seed < 3L * SEEDS; seed++) {
      Task root = tolls(program, seed, 4, false, Limits.MAX_TASK_DEPTH - 1 - (int) (seed % 12));
      Outcome outcome = alone(program, root);
      Outcome apart = TestJobs.with(program, _ -> apart(program, root));
      assertThat(outcome).as("seed %d", seed).isEqualTo(Named.readInto(apart, TestHost.DEPOT));
      assertThat(together(program, root, seed)).as("seed %d", seed).isEqualTo(outcome);
      tooDeep.add(outcome.equals(Join.ENDLESS));
    }
    assertThat(tooDeep).hasSize(2);
  }

  @Test
  void aLongSearchIsLeftToTheGridAndALongSolverToItsCheck() throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements Task<List<Integer>> {
              record Wide() implements BranchAndBound<Integer> {
                public double bound(Integer n) { return 0; }
                public boolean isSolution(Integer n) { return false; }
                public List<Integer> branches(Integer n) { return n == 60 ? List.of() : List.of(n + 1, n + 1); }
              }
              record Slow() implements CheckedTask<Integer, Integer> {
                public Step<Witnessed<Integer, Integer>> solve() {
                  int sum = 0;
                  for (int i = 0; i < 100_000_000; i++) sum += i;
                  return Step.done(new Witnessed<>(1, sum));
                }
                public boolean check(Integer value, Integer witness) { return value == 1; }
              }
              record Above(boolean searches) implements SharedTask<Integer> {
                public Step<Integer> run() {
                  return searches ? Step.minimum(new Wide(), 0).then(_ -> Step.done(1)) : Step.forward(new Slow());
                }
              }
              public Step<List<Integer>> run() { return Step.all(List.of(new Above(true), new Above(false))); }
            }
            """);
    Program program = TestJobs.load(job);
    List<Vertex> first = new ArrayList<>();
    for (boolean searches : List.of(true, false)) {
      TestJobs.with(
          program,
          _ -> {
            Task task = program.root(TestJobs.record(program, "Job$Above", searches));
            var order = TestHost.order(task.toBuilder().setDepth(1000).build());
            return first.addAll(
                TestHost.run(program, order, () -> 10_000_000)
                    .getFirst()
                    .getGraph()
                    .getVerticesList());
          });
    }
    assertThat(first)
        .extracting(Vertex::getKind)
        .containsExactly(Vertex.Kind.SPAWN, Vertex.Kind.THEN, Vertex.Kind.SPAWN, Vertex.Kind.CHECK);
  }

  /** The lock would take some seconds, and the exit beside it makes it needless. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongOneInACycleDoesNotHideTheTasksAfterIt(boolean searches) throws Exception {
    JobPackage job = TestJobs.resource("Locked", "22", "" + searches, "true");
    Program host = TestJobs.load(job);
    StepReport report = firstReport(host, TestHost.order(job.root()), 1_000_000);
    assertThat(report.getGraph().getVerticesList())
        .anyMatch(vertex -> vertex.getKind() == Vertex.Kind.ANY && vertex.getInputsCount() == 3);
    assertThat(report.getTasks()).isLessThan(1 << 20);
    assertThat(checked(host, job.root(), report).getGraph()).isEqualTo(report.getGraph());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCycleThatNeedsALongOneStillEnds(boolean searches) throws Exception {
    JobPackage job = TestJobs.resource("Locked", "14", "" + searches, "false");
    Program program = TestJobs.load(job);
    Crowd crowd = new Crowd(program, 1, 1_000_000_000).withoutLiars();
    crowd.watcher = (_, _) -> assertThat(crowd.steps).isLessThan(200);
    Outcome outcome = TestJobs.with(program, _ -> crowd.solveInOrder(job.root()));
    assertThat(TestJobs.answerOf(outcome)).isEqualTo(true);
    assertThat(crowd.steps).isGreaterThan(1);
  }

  @Test
  void aGameUsesWhatEarlierStepsProvedAndItsCheckerNeedNot() throws Exception {
    JobPackage job = TestJobs.resource("Book", "1");
    Program host = TestJobs.load(job);
    Task next = TestJobs.resource("Book", "2").root();
    StepReport cold = firstReport(host.with(new Memory()), TestHost.order(next), 1);
    firstReport(host, TestHost.order(job.root()), 1);
    StepReport warm = firstReport(host, TestHost.order(next), 1);

    assertThat(warm.getTasks()).isLessThan(cold.getTasks() / 2);
    assertThat(warm.getOutcome())
        .matches(Outcome::hasValue)
        .isEqualTo(cold.getOutcome())
        .isEqualTo(checked(host, next, warm).getOutcome());
  }

  /** By a worker that knows nothing. */
  private static StepReport checked(Program program, Task task, StepReport report)
      throws Exception {
    StepOrder.Builder check =
        TestHost.order(task).setCut(report.getCut()).setMaxFuel(report.getFuel());
    return firstReport(program.with(new Memory()), check, 1);
  }

  private static StepReport firstReport(Program program, StepOrder.Builder order, long tickNanos)
      throws Exception {
    return TestJobs.with(program, _ -> TestHost.run(program, order, () -> tickNanos)).getFirst();
  }

  /** One call to a step, each by a worker that knows nothing. */
  private static Outcome apart(Program program, Task root) {
    Walk walk = new Walk();
    for (Task task = root; task != null; task = walk.next()) {
      walk.take(TestHost.step(program.with(new Memory()), task, Limits.NO_INLINING));
    }
    return Objects.requireNonNull(walk.outcome());
  }

  private static Task tolls(Program program, long seed, int size, boolean brute, int depth)
      throws Exception {
    Task root =
        TestJobs.with(
            program, _ -> program.root(TestJobs.record(program, "Tolls", seed, size, brute)));
    return root.toBuilder().setDepth(depth).build();
  }

  private static Outcome together(Program program, Task root, long seed) throws Exception {
    Crowd crowd = new Crowd(program, seed, seed % 2 == 0 ? 5_000_000 : 150_000_000);
    return Named.readInto(TestJobs.with(program, _ -> crowd.solve(root)), TestHost.DEPOT);
  }

  private static Outcome alone(Program program, Task root) throws Exception {
    return TestJobs.with(
        program.with(new Memory()),
        own -> SequentialRun.run(own, root, Limits.STANDARD, TestJobs.SILENT).outcome());
  }
}
