package quarry.sim.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.sim.scenarios.SharedBugModel.Design;

/** 600 of 30,000 peers have one bug. */
class SharedBugModelTest {
  private static final double BOUND = 0.005;
  private static final long[] FAULTY_TASKS = {1, 10, 25, 40, 100, 1000, 15_000, 1_000_000};

  @ParameterizedTest
  @CsvSource({"10, 120", "70, 1", "70, 120", "200, 1", "1000, 4", "30000, 1", "30000, 120"})
  void noNumberOfFaultyTasksPassesTheBoundThoughHalfTheCrewIsAbsent(int crew, int rounds) {
    for (long tasks : FAULTY_TASKS) {
      if (tasks <= (long) crew * rounds / 2) {
        assertThat(model(crew, rounds, tasks, 0.5).chanceOfAWrongJob(Design.SCREENING, 50_000))
            .as("%d faulty tasks", tasks)
            .isLessThan(BOUND);
      }
    }
  }

  /** No design helps a job that has a false certificate, and no dispute at all. */
  @Test
  void whatIsLeftIsTheChanceThatNobodyEverDisagrees() {
    double noDispute = 1 - 2 * 0.02 * 0.98;
    double floor = Math.pow(noDispute, 25) - Math.pow(noDispute - 0.02 * 0.02, 25);

    assertThat(model(30_000, 120, 25, 0).chanceOfAWrongJob(Design.SCREENING, 200_000))
        .isCloseTo(floor, within(0.0004));
  }

  @ParameterizedTest
  @CsvSource({
    "NO_SPECIMENS, 120, 0, 0.85",
    "SPECIMENS, 1, 0, 0.9",
    "SPECIMENS_AND_QUARANTINE, 120, 0.2, 0.35"
  })
  void eachLesserDesignMissesItByFar(Design design, int rounds, double absent, double least) {
    assertThat(model(30_000, rounds, 15_000, absent).chanceOfAWrongJob(design, 2000))
        .isGreaterThan(least);
  }

  @Test
  void soDoesThisOneIfNearlyAllOfASmallCrewAreGone() {
    assertThat(model(200, 1, 70, 0.9).chanceOfAWrongJob(Design.SCREENING, 50_000))
        .isGreaterThan(BOUND);
  }

  /** Each faulty machine can be in some 25 disputes before it is shunned. */
  @Test
  void disputesSeldomFailAJobIfTheLosersNeedThreeMoreThanAPanel() {
    assertThat(SharedBugModel.chanceOfASplit(0.5, 2, 3)).isEqualTo(0.375);
    assertThat(600 * 25 * SharedBugModel.chanceOfASplit(0.02, 6, 6)).isGreaterThan(BOUND);
    assertThat(600 * 25 * SharedBugModel.chanceOfASplit(0.02, 6, 9)).isLessThan(BOUND / 100);
  }

  private static SharedBugModel model(int crew, int rounds, long faultyTasks, double absent) {
    return new SharedBugModel(30_000, 600, crew, rounds, faultyTasks, absent);
  }
}
