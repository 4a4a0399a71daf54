package quarry.core.loans;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.core.loans.Deadline.Due;

class DeadlineTest {
  private static final Deadline.Pace PACE = new Deadline.Pace(500, 0, 0);
  private static final long AGE_MS = 3_600_000;
  private static final long STEP_MS = Deadline.ofStep(500);

  @Test
  void aHolderThatIsStuckInTheFirstStepOfAnOldTaskHasOnlyAStepsTime() {
    assertThat(Deadline.of(PACE, AGE_MS, STEP_MS - 1, 1, true)).isEqualTo(Due.NOTHING);
    assertThat(Deadline.of(PACE, AGE_MS, STEP_MS, 1, true)).isEqualTo(Due.AN_IDLE_CORE);
  }

  @Test
  void oneThatAwaitsItsChecksHasAPartOfTheTasksAge() {
    assertThat(Deadline.of(PACE, AGE_MS, AGE_MS * 2 / 5 - 1, 1, false)).isEqualTo(Due.NOTHING);
    assertThat(Deadline.of(PACE, AGE_MS, AGE_MS * 2 / 5, 1, false)).isEqualTo(Due.AN_IDLE_CORE);
  }

  @Test
  void aThirdRunWaitsUntilTheTaskIsTwiceAsOld() {
    assertThat(Deadline.of(PACE, AGE_MS, AGE_MS - 1, 2, true)).isEqualTo(Due.NOTHING);
    assertThat(Deadline.of(PACE, AGE_MS, AGE_MS, 2, true)).isEqualTo(Due.AN_IDLE_CORE);
  }
}
