package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.model.Attempts;
import quarry.model.Cuts;
import quarry.model.Join;
import quarry.runtime.codec.Style;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.TestJobs;
import quarry.runtime.search.Memory;
import quarry.wire.Failure;
import quarry.wire.Outcome;
import quarry.wire.SearchTask;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.TeamNote;

/** Whatever runs ahead of need can neither fail the job nor hold it up. */
class NeedlessWorkTest {
  /** A trap takes four times what a light visit may, or would fill the heap, or never ends. */
  private static final String TRAPS =
      """
      static void trap(String kind) {
        if (kind.equals("kills")) System.out.println();
        for (int i = 0; i < 256 || kind.equals("loops"); i++) Arrays.fill(new long[1 << 19], i);
      }
      """;

  /** The last leaf of the first branch costs 5, and the second branch has the given bound. */
  private static final String TREE =
      """
      public record Job(String kind, int second) implements Task<String>, BranchAndBound<Integer> {
        %s
        public boolean isSolution(Integer n) { return n >= 1 << 13 || n == -2; }
        public double bound(Integer n) { return n < 0 ? second : n == (1 << 14) - 1 ? 5 : n >= 1 << 13 ? 20 : 0; }
        public List<Integer> branches(Integer n) {
          if (n == -1) trap(kind);
          return n == 0 ? List.of(1, -1) : n == -1 ? List.of(-2) : List.of(2 * n, 2 * n + 1);
        }
        public Step<String> run() {
          return Step.minimum(this, 0).then(best -> Step.done(best.get().cost() + " at " + best.get().node()));
        }
      }
      """
          .formatted(TRAPS);

  /** One thread's first probe bounds position 1, which spares its second probe the trap. */
  private static final String SEVEN =
      """
      public record Job(boolean isSlow) implements Task<Integer>, Minimax<Integer> {
        %s
        public List<Integer> moves(Integer at) {
          if (at == 2 && isSlow) trap("slow");
          if (at == 6) { trap("slow"); trap("kills"); }
          return at == 0 ? List.of(1, 2) : at == 1 ? List.of(3, 4) : at == 3 ? List.of(5, 6) : List.of();
        }
        public int score(Integer at) { return at == 2 ? -2 : at == 5 ? -1 : 0; }
        public Step<Integer> run() { return Step.score(this, 0); }
      }
      """
          .formatted(TRAPS);

  @ParameterizedTest
  @CsvSource({"loops, 10, 5.0 at 16383", "kills, 10, 5.0 at 16383", "slow, 3, 3.0 at -2"})
  void aBranchIsPutOffUntilItIsKnownToBeNeeded(String kind, String second, String best)
      throws Exception {
    Hasty grid = new Hasty(TestJobs.source(TREE, kind, second));

    assertThat(TestJobs.answerOf(grid.solve(ByteString.EMPTY))).isEqualTo(best);
    assertThat(grid.deaths > 0).isEqualTo(kind.equals("kills"));
    long finishes = grid.searches().stream().filter(SearchTask::hasFinish).count();
    assertThat(finishes > 1 || kind.equals("kills")).as("some was put off").isTrue();
    assertThat(grid.mostFuel).isLessThan(1L << 33);
  }

  @Test
  void aNeededNodeThatKillsItsHostKillsTheCheckerOfItsLastTry() throws Exception {
    Hasty grid = new Hasty(TestJobs.source(TREE, "kills", "3"));
    assertThatThrownBy(() -> grid.solve(ByteString.EMPTY)).hasMessageContaining("never ends");
    StepOrder.Builder check =
        TestHost.order(grid.stepped.getLast()).setCut(Cuts.after(1)).setMaxFuel(1L << 40);

    assertThat(TestJobs.<Boolean>with(grid.program, _ -> grid.run(check) == null)).isTrue();
  }

  @Test
  void aProbeWithAColdTablePassesOverAPositionThatKills() throws Exception {
    JobPackage job = TestJobs.source(SEVEN, "false");
    Hasty grid = new Hasty(job);

    assertThat(TestJobs.answerOf(grid.solve(ByteString.EMPTY)))
        .isEqualTo(TestJobs.answerOf(job))
        .isEqualTo(2);
    assertThat(grid.deaths).isPositive();
  }

  /** The same game, but the answer also depends on a heavy position that fits. */
  @ExpectedToFail("the probes are repeated in full, and come to the trap")
  @Test
  void soDoesOneWhoseAnswerNeedsAHeavyPosition() throws Exception {
    Hasty grid = new Hasty(TestJobs.source(SEVEN, "true"));

    assertThat(TestJobs.answerOf(grid.solve(ByteString.EMPTY))).isEqualTo(2);
  }

  /** The answer depends on the slow position, so no light probe can give it. */
  @Test
  void aHeavyPositionIsNoFailure() throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements Task<Integer>, Minimax<Integer> {
              %s
              public List<Integer> moves(Integer at) {
                if (at == 1) throw new IllegalStateException();
                if (at == 2) trap("slow");
                return at == 0 ? List.of(1, 2) : List.of();
              }
              public int score(Integer at) { return -1; }
              public int atMost(Integer at) { return 1; }
              public Step<Integer> run() { return Step.score(this, 0); }
            }
            """
                .formatted(TRAPS));
    Hasty grid = new Hasty(job);
    grid.isAlwaysWary = true;

    assertThat(TestJobs.answerOf(grid.solve(ByteString.EMPTY))).isEqualTo(1);
  }

  /**
   * The winner's first move always wins, and the rules loop after any other. A hand is sent there.
   */
  @Test
  void aTeamIsNotHeldByRulesThatLoop() throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements Task<Integer>, Minimax<Job.At> {
              %s
              record At(int first, int ply, long id) {}
              public List<At> moves(At at) {
                if (at.first > 0) trap("loops");
                List<At> next = new ArrayList<>();
                for (int i = 0; i < 3 && at.ply < 25; i++) next.add(new At(at.ply %% 2 == 0 ? i : 0, at.ply + 1, 3 * at.id + i));
                return next;
              }
              public int score(At at) { return -1; }
              public int atLeast(At at) { return -1; }
              public int atMost(At at) { return 1; }
              public Step<Integer> run() { return Step.score(this, new At(0, 0, 0)); }
            }
            """
                .formatted(TRAPS));
    Program program = TestJobs.load(job);
    ByteString loops =
        TestJobs.with(
            program,
            _ -> program.codec().encode(TestJobs.record(program, "Job$At", 1, 1, 0L), Style.TASK));
    Squad squad = new Squad(program, 2, 4);
    squad.skipsTrials = true;
    AtomicBoolean isStuck = new AtomicBoolean();
    squad.crawls = worker -> worker.equals(squad.workers.getFirst()) && !isStuck.get();
    squad.workers.getFirst().mouth =
        note -> {
          TeamNote.Builder told = note.toBuilder();
          if (note.hasBrief() && !isStuck.get()) {
            told.getBriefBuilder().getErrandsBuilderList().forEach(it -> it.setPositions(0, loops));
          }
          return told.build();
        };
    squad.workers.getLast().mouth =
        note -> {
          isStuck.compareAndSet(false, note.getReport().getIsStuck());
          return note;
        };

    assertThat(TestJobs.answerOf(squad.solve(job.root()))).isEqualTo(1);
    assertThat(isStuck).isTrue();
  }

  /** The first task throws, so the plain recursion never comes to the last. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void roundsGoBackToThePlainRecursion(boolean failsAtOnce) throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job(int n) implements SharedTask<Object> {
              public Step<Object> run() {
                if (n == 0) return Step.all(List.of(new Job(1), new Job(2))).then(Step::done);
                Arrays.fill(new long[1 << 20], 1);
                if (n == 1) throw new IllegalStateException("turned down");
                System.out.println();
                return Step.done(2);
              }
            }
            """,
            "0");
    Hasty grid = new Hasty(job);
    grid.failsAtOnce = failsAtOnce;
    grid.tickNanos = 0;

    assertThat(grid.solve(Rounds.CUT).getFailure().getMessage()).isEqualTo("turned down");
    assertThat(grid.deaths).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesAMergedRoot(boolean failsAtOnce) throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job(int n) implements SharedTask<Integer> {
              public Step<Integer> run() {
                if (n == (1 << 14) - 1) System.out.println();
                if (n == 1 << 12) return Step.all(List.of(new Job(1 << 13))).then(_ -> { throw new IllegalStateException("early"); });
                if (n == 1 << 13) return Step.any(List.<Task<Boolean>>of(() -> Step.done(false))).then(_ -> Step.done(1));
                if (n > 1 << 13) return Step.done(1);
                return Step.all(List.of(new Job(2 * n), new Job(2 * n + 1))).then(_ -> Step.done(1));
              }
            }
            """,
            "1");
    Hasty grid = new Hasty(job);
    grid.failsAtOnce = failsAtOnce;
    grid.tickNanos = 0;

    assertThat(grid.solve(Merging.CUT).getFailure().getMessage()).isEqualTo("early");
    assertThat(grid.deaths).isPositive();
  }

  /**
   * The worst grid for such work: it takes the last ready task first, each on a worker that knows
   * nothing. A step that kills its worker is tried again as a wary one, and else is left waiting.
   */
  private static final class Hasty {
    private static final Outcome NO_MEMORY =
        Outcome.newBuilder().setFailure(Failure.newBuilder().setKind(Attempts.NO_MEMORY)).build();

    final Program program;
    final List<Task> stepped = new ArrayList<>();
    int deaths;
    long mostFuel;
    long tickNanos = 4_000_000;
    boolean isAlwaysWary;

    /** As when a liar says that the first try is the last. */
    boolean failsAtOnce;

    private final Task root;

    Hasty(JobPackage job) throws Exception {
      program = TestJobs.load(job);
      root = job.root();
    }

    List<SearchTask> searches() {
      return stepped.stream().map(Squad::searchIn).toList();
    }

    Outcome solve(ByteString cut) throws Exception {
      return TestJobs.with(
          program, _ -> Objects.requireNonNull(solve(root, cut), "the job never ends"));
    }

    private @Nullable Outcome solve(Task task, ByteString cut) {
      stepped.add(task);
      StepOrder.Builder order = TestHost.order(task).setCut(cut).setEager(true);
      StepReport report = run(order.setWary(isAlwaysWary));
      if (report == null && failsAtOnce) {
        return NO_MEMORY;
      }
      report = report == null ? run(order.setWary(true)) : report;
      if (report == null) {
        return null;
      }
      mostFuel = Math.max(mostFuel, report.getFuel());
      StepReport checked =
          run(TestHost.order(task).setCut(report.getCut()).setMaxFuel(report.getFuel()));
      assertThat(Objects.requireNonNull(checked).getOutcome()).isEqualTo(report.getOutcome());
      assertThat(checked.getGraph()).isEqualTo(report.getGraph());
      if (report.hasOutcome()) {
        return report.getOutcome();
      }
      Deque<Map.Entry<Integer, Task>> ready = new ArrayDeque<>();
      Join join = new Join(report.getGraph(), (at, next) -> ready.push(Map.entry(at, next)));
      while (join.result() == null && !ready.isEmpty()) {
        Map.Entry<Integer, Task> next = ready.pop();
        Outcome outcome = solve(next.getValue(), ByteString.EMPTY);
        if (outcome != null) {
          join.resolve(next.getKey(), outcome);
        }
      }
      return join.result();
    }

    /** Null if it kills its worker, as anything that prints does here. */
    @Nullable StepReport run(StepOrder.Builder order) {
      try {
        return TestHost.run(
                program.with(new Memory()),
                order,
                () -> tickNanos,
                _ -> {
                  throw new OutOfMemoryError();
                })
            .getFirst();
      } catch (OutOfMemoryError death) {
        deaths++;
        return null;
      }
    }
  }
}
