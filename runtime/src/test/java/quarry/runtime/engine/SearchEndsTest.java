package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.search.Memory;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** Searches that are small as plain memoised programs stay small when they are cut and checked. */
class SearchEndsTest {
  private static final long MILLION = 1_000_000;

  /** What the costliest row takes on one worker. How many repeat a part depends on their tables. */
  private static final long MAX_FUEL_OF_A_WORKER = 1_500_000 * MILLION;

  /** The budget is in millions of fuel. An answer after "!" is part of a failure. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WinAtOnce     | ---OO-XX- true | 100   | 100   | score 1 by cell 8, which really gets 1
          Closed        | 200 4          | 1     | 100   | Walk[row=4, column=2, cost=12]
          StandPat      |                | 100   | 100   | 1 by circle
          Wilderness    | 1000           | 100   | 100   | 1
          Dawdle        |                | 100   | 100   | 1
          Deepening     | 20             | 20000 | 30000 | 2
          SlowCycle     | 300 -1 2500 0  | 5000  | 1000  | !does a shared task need itself?
          LongGame      | 70 10000       | 1000  | 60000 | -1
          DeepChain     | 5000 100000    | 1000  | 15000 | 41343136625
          ManyMazes     | 1100           | 100   | 200   | 1100
          ThrowUnderAny | 60 151 true    | 1000  | 200   | !a bug in one state
          SideLine      | true false     | 100   | 100   | 1
          SideLine      | false false    | 100   | 100   | 1
          SideLine      | true true      | 100   | 100   | !the side line
          SideLine      | false true     | 100   | 100   | !more than 1,000 moves
          Minefield     | 12 15 1        | 100   | 2000  | !a mine at -3439590154741417204
          Minefield     | 12 4 1         | 100   | 2000  | !a mine at -2172470921505729374
          Turnstiles    | 5000 0         | 100   | 10000 | true
          Subsets       | 4095           | 10    | 1000  | 479001600
          Lattice       | 30 30 true     | 100   | 1000  | 118264581564861424
          Lattice       | 30 30 false    | 100   | 1000  | 118264581564861424
          Costly        | tree           | 10    | 1200000 | true
          Costly        | ring           | 10    | 2000000 | !does a shared task need itself?
          Costly        | chain          | 10    | 1200000 | 60000
          Costly        | game           | 10    | 2200000 | 1
          """)
  void itEndsWithinItsBudget(String name, String args, long tickMicros, long maxFuel, String answer)
      throws Exception {
    JobPackage job = TestJobs.resource(name, args == null ? new String[0] : args.split(" "));
    Program program = TestJobs.load(job);
    Crowd crowd = new Crowd(program, 1, tickMicros * 1000).withoutLiars();
    long[] fuel = {0};
    crowd.watcher =
        (_, report) -> {
          fuel[0] += report.getFuel();
          assertThat(fuel[0]).as("fuel").isLessThan(maxFuel * MILLION);
          assertThat(Arrays.stream(crowd.hostedFuel)).allMatch(own -> own < MAX_FUEL_OF_A_WORKER);
          assertThat(crowd.steps).as("steps").isLessThan(2000);
        };
    Outcome outcome = TestJobs.with(program, _ -> crowd.solveInOrder(job.root()));
    if (answer.startsWith("!")) {
      assertThat(outcome.getFailure().getMessage()).contains(answer.substring(1));
    } else {
      assertThat(TestJobs.answerOf(outcome)).hasToString(answer);
    }
  }

  @Test
  void aCycleThroughASearchEnds() throws Exception {
    itEndsWithinItsBudget("Turnstiles", "3 0", 100, 1000, "true");
  }

  @Test
  void aCycleOfAnyLengthIsSolvedByTheStepThatMeetsIt() throws Exception {
    JobPackage job = TestJobs.resource("Costly", "huge");
    Program program = TestJobs.load(job);
    List<StepReport> reports =
        TestJobs.with(program, _ -> TestHost.run(program, TestHost.order(job.root()), () -> 1));
    assertThat(reports.getFirst().getTasks()).isGreaterThan(59_000);
  }

  /** The host's second run takes the cycle from its table, which the checker lacks. */
  @Test
  void aCheckerSolvesAsLongACycleAsIsClaimedAndNoLonger() throws Exception {
    JobPackage job = TestJobs.resource("Costly", "vast");
    Program host = TestJobs.load(job);
    StepOrder.Builder order = TestHost.order(job.root());
    firstReport(host, order);
    StepReport recalled = firstReport(host, order);
    assertThat(recalled.getTasks()).isLessThan(10);

    order.setCut(recalled.getCut()).setMaxFuel(recalled.getFuel());
    assertThat(firstReport(host.with(new Memory()), order).getOutcome())
        .matches(Outcome::hasValue)
        .isEqualTo(recalled.getOutcome());
    assertThat(firstReport(host.with(new Memory()), order.setMaxFuel(0)).getOutOfFuel()).isTrue();
  }

  private static StepReport firstReport(Program program, StepOrder.Builder order) throws Exception {
    return TestJobs.with(program, _ -> TestHost.run(program, order, () -> 1)).getFirst();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThreadSharesTasksAboveASearchOrACheckedTask(boolean searches) throws Exception {
    JobPackage job = TestJobs.resource("Lattice", "8", "8", "" + searches);
    SequentialRun.Result result = SequentialRun.run(job, TestJobs.SILENT);
    assertThat(TestJobs.answerOf(result.outcome())).isEqualTo(12_870L);
    assertThat(result.steps()).isLessThan(2000);
  }

  @Test
  void aStepOfASearchIsAllSpan() throws Exception {
    JobPackage job = TestJobs.resource("Wilderness", "1000");
    Program program = TestJobs.load(job);
    Crowd crowd = new Crowd(program, 1, 100_000).withoutLiars();
    List<StepReport> reports = new ArrayList<>();
    crowd.watcher = (_, report) -> reports.add(report);
    TestJobs.with(program, _ -> crowd.solveInOrder(job.root()));
    assertThat(reports)
        .anyMatch(report -> report.getCpuMicros() > 100)
        .filteredOn(report -> report.getTasks() > 1)
        .isNotEmpty()
        .allMatch(report -> report.getSpanMicros() == report.getCpuMicros());
  }
}
