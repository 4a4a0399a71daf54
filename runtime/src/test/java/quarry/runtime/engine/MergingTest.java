package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.model.Rope;
import quarry.model.Values;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.TestJobs;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.search.Memory;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** A merged recursion has the outcome of the plain one, whatever goes wrong in it. */
class MergingTest {
  /** The orders in which 8 of 16 things can be picked. Its level is that of five picks. */
  private static final String PICKS =
      """
      import java.math.BigInteger;
      import java.util.*;
      import quarry.api.*;
      public record Picks(String twist) implements Task<Object> {
        enum Twist { NONE, BIG, LARGE, THROWS, THROWS_ABOVE, NEEDLESS, SPAWNS, CYCLE, DEEP, PRINTS }
        public Step<Object> run() {
          return Step.forward(new Pick(0, Twist.valueOf(twist)));
        }
        record Chain(int left) implements SharedTask<Object> {
          public Step<Object> run() {
            return left == 0 ? Step.done(1L) : Step.forward(new Chain(left - 1));
          }
        }
        record No() implements Task<Boolean> {
          public Step<Boolean> run() { return Step.done(false); }
        }
        record Loop() implements Task<Object> {
          public Step<Object> run() {
            long x = 1;
            while (x != 0) x = x * 3 | 1;
            return Step.done(x);
          }
        }
        record Pick(int taken, Twist twist) implements SharedTask<Object> {
          public Step<Object> run() {
            int count = Integer.bitCount(taken);
            if (count == 8) return last();
            List<Pick> next = new ArrayList<>();
            for (int i = 0; i < 16; i++) {
              if ((taken >> i & 1) == 0) next.add(new Pick(taken | 1 << i, twist));
            }
            // No level lies below either of these.
            if (taken == 31 << 11 && twist == Twist.NEEDLESS) return Step.forward(new Loop());
            if (taken == 31 && twist != Twist.NEEDLESS)
              return Step.any(List.of(new No())).then(no -> Step.done(3L));
            if (taken == 3 && twist == Twist.PRINTS) System.out.print("on the way to the level");
            return Step.all(next).then(parts -> sum(parts));
          }
          Step<Object> last() {
            if (taken != 0xA9A6) {
              return Step.done(twist == Twist.BIG ? BigInteger.TEN.pow(30) : (Object) (long) taken);
            }
            return switch (twist) {
              case THROWS -> throw new IllegalStateException("at " + taken);
              case LARGE -> Step.done(BigInteger.TEN.pow(300));
              case CYCLE -> Step.forward(new Pick(2, twist));
              case DEEP -> Step.forward(new Chain(60_000));
              default -> Step.done(5L);
            };
          }
          Step<Object> sum(List<Object> parts) {
            if (taken == 0x4007 && (twist == Twist.THROWS_ABOVE || twist == Twist.NEEDLESS)) {
              throw new IllegalStateException("above " + taken);
            }
            BigInteger big = BigInteger.ZERO;
            long sum = 0;
            for (Object part : parts) {
              if (part instanceof BigInteger it) big = big.add(it);
              else sum = 31 * sum + (Long) part;
            }
            if (twist == Twist.SPAWNS && Integer.bitCount(taken) == 2) {
              long own = sum;
              return Step.forward(new Chain(taken & 63)).then(one -> Step.done(own + (Long) one));
            }
            return Step.done(big.signum() == 0 ? (Object) sum : big.add(BigInteger.valueOf(sum)));
          }
        }
      }
      """;

  private static final int LEVEL_SIZE = 4368;
  private static final long SLOW_TICK_NANOS = 1_000_000;

  @ParameterizedTest
  @CsvSource({
    "NONE, true, false",
    "BIG, true, false",
    "SPAWNS, true, false",
    "THROWS_ABOVE, false, false",
    "LARGE, true, true",
    "DEEP, true, true",
    "THROWS, false, true",
    "CYCLE, false, true"
  })
  void aCrowdFindsWhatOneThreadDoes(String twist, boolean hasValue, boolean givesUp)
      throws Exception {
    JobPackage job = TestJobs.source(PICKS, twist);
    Program program = TestJobs.load(job);
    Outcome alone = alone(program.with(new Memory()), job.root());
    Crowd crowd = new Crowd(program, 1, SLOW_TICK_NANOS).withoutLiars();
    List<StepReport> runs = runsOf(crowd);

    Outcome together = TestJobs.with(program, _ -> crowd.solveMerged(job.root()));

    assertThat(together).isEqualTo(alone);
    assertThat(alone.hasValue()).isEqualTo(hasValue);
    assertThat(runs).isNotEmpty();
    assertThat(runs.stream().anyMatch(it -> it.getCut().equals(Merging.CUT))).isEqualTo(givesUp);
  }

  @Test
  void aRootIsMergedUnaskedAndSpoiltCutsChangeNothing() throws Exception {
    JobPackage job = TestJobs.source(PICKS, "NONE");
    Program program = TestJobs.load(job);
    Outcome alone = alone(program.with(new Memory()), job.root());
    Crowd crowd = new Crowd(program, 2, 4 * SLOW_TICK_NANOS);
    List<StepReport> runs = runsOf(crowd);

    assertThat(TestJobs.<Outcome>with(program, _ -> crowd.solve(job.root()))).isEqualTo(alone);
    assertThat(runs).anyMatch(StepReport::hasGraph);
    assertThat(crowd.spoiltCutsConfirmed).isPositive();
  }

  /** The plain recursion fails before it comes to the loop. */
  @Test
  void aRunGivesUpATaskThatNeverEnds() throws Exception {
    JobPackage job = TestJobs.source(PICKS, "NEEDLESS");
    Program program = TestJobs.load(job);
    List<Task> tasks = tasksOfMerged(program, job.root());

    assertThat(alone(program, tasks.getFirst()).hasValue()).isTrue();
    Outcome last = alone(program, tasks.get(tasks.size() - 2));
    Task merged = tasks.getLast();

    assertThat(last.hasFailure()).isTrue();
    assertThat(alone(program, merged)).isEqualTo(alone(program, job.root()));
  }

  @Test
  void aWorkerKeepsNothingOfFalseValues() throws Exception {
    JobPackage job = TestJobs.source(PICKS, "NONE");
    Program program = TestJobs.load(job);
    Outcome alone = alone(program.with(new Memory()), job.root());
    Rope input = zeros(program);
    Task merged = tasksOfMerged(program, job.root()).getLast();

    Outcome misled = alone(program, merged.toBuilder().setInput(input.wire()).build());

    assertThat(misled.hasValue()).isTrue();
    assertThat(misled).isNotEqualTo(alone);
    assertThat(alone(program, job.root())).isEqualTo(alone);
  }

  /** As if the root's host had found a level of the same size with other tasks in it. */
  @Test
  void valuesCountOnlyForTheLevelThatIsNamed() throws Exception {
    JobPackage job = TestJobs.source(PICKS, "NONE");
    Program program = TestJobs.load(job);
    byte[] other =
        merge(program, TestHost.order(job.root()).setCut(Merging.CUT)).getCut().toByteArray();
    other[other.length - 1]++;
    StepOrder.Builder order = TestHost.order(job.root()).setCut(ByteString.copyFrom(other));
    StepReport hosted = merge(program, order);
    List<Task> tasks = tasksOf(hosted);
    StepOrder.Builder check = TestHost.order(tasks.getFirst()).setMaxFuel(1L << 40);
    Task misled = tasks.getLast().toBuilder().setInput(zeros(program).wire()).build();

    assertThat(merge(program, order.setMaxFuel(0)).getGraph()).isEqualTo(hosted.getGraph());
    assertThat(alone(program, tasks.getFirst()).hasFailure()).as("given up").isTrue();
    assertThat(merge(program, check).getOutOfFuel()).as("no vote").isTrue();
    assertThat(alone(program, misled)).isEqualTo(alone(program.with(new Memory()), job.root()));
  }

  /** A value for each task of the level. */
  private static Rope zeros(Program program) {
    ByteString zero = Held.rope(0L, program.codec()).bytes();
    ByteString each = ByteString.copyFrom(new byte[] {(byte) zero.size()}).concat(zero);
    return Values.listOf(
        List.of(Rope.of(ByteString.copyFrom(Collections.nCopies(LEVEL_SIZE, each)))));
  }

  /** A cancelled meter reads as spent, and a call that is past its last tick ends all the same. */
  @Test
  void aCancelledStepLeavesNoShortLevelBehind() throws Exception {
    JobPackage job = TestJobs.source(PICKS, "PRINTS");
    Program program = TestJobs.load(job);
    Task run = tasksOfMerged(program, job.root()).getFirst();
    Outcome uncancelled = alone(program, run);
    assertThat(uncancelled.hasValue()).isTrue();

    for (int attempt = 0; attempt < 50; attempt++) {
      Program worker = program.with(new Memory());
      TestJobs.with(worker, _ -> runUntilItHasPrinted(worker, run));
      assertThat(alone(worker, run)).isEqualTo(uncancelled);
    }
  }

  /** Another thread cancels it, as in a worker. */
  private static StepReport runUntilItHasPrinted(Program worker, Task task) {
    CompletableFuture<String> printed = new CompletableFuture<>();
    StepRunner runner =
        new StepRunner(worker, Limits.STANDARD, Host.TIMELESS, TestHost.DEPOT, printed::complete);
    var _ = printed.thenRunAsync(runner::cancel);
    try {
      return runner.run(TestHost.order(task).build());
    } catch (StepStopped cancelled) {
      return StepReport.getDefaultInstance();
    }
  }

  /** Its runs, and then the root that waits for them. */
  private static List<Task> tasksOfMerged(Program program, Task root) throws Exception {
    return tasksOf(merge(program, TestHost.order(root).setCut(Merging.CUT)));
  }

  private static StepReport merge(Program program, StepOrder.Builder order) throws Exception {
    return TestJobs.with(program, _ -> TestHost.run(program, order, () -> 0).getFirst());
  }

  private static List<Task> tasksOf(StepReport report) {
    return report.getGraph().getVerticesList().stream()
        .filter(it -> it.hasTask())
        .map(it -> it.getTask())
        .toList();
  }

  private static List<StepReport> runsOf(Crowd crowd) {
    List<StepReport> runs = new ArrayList<>();
    crowd.watcher =
        (task, report) -> {
          if (Rope.parse(task.getBody()).head().byteAt(0) == Body.MERGED_RUN) {
            runs.add(report);
          }
        };
    return runs;
  }

  private static Outcome alone(Program program, Task task) throws Exception {
    StepReport report = TestJobs.with(program, _ -> TestHost.step(program, task, Limits.STANDARD));
    assertThat(report.hasOutcome()).isTrue();
    return report.getOutcome();
  }
}
