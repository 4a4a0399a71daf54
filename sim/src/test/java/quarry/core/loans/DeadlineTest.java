package quarry.core.loans;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.core.loans.BackupDeadline.Due;

class DeadlineTest {
  private static final BackupDeadline.Pace PACE = new BackupDeadline.Pace(500, 0, 0);
  private static final long AGE_MS = 3_600_000;
  private static final long STEP_MS = BackupDeadline.ofStep(500);

  @Test
  void aHolderThatIsStuckInTheFirstStepOfAnOldTaskHasOnlyAStepsTime() {
    assertThat(BackupDeadline.of(PACE, AGE_MS, STEP_MS - 1, 1, true)).isEqualTo(Due.NOTHING);
    assertThat(BackupDeadline.of(PACE, AGE_MS, STEP_MS, 1, true)).isEqualTo(Due.AN_IDLE_CORE);
  }

  @Test
  void oneThatAwaitsItsChecksHasAPartOfTheTasksAge() {
    assertThat(BackupDeadline.of(PACE, AGE_MS, AGE_MS * 2 / 5 - 1, 1, false))
        .isEqualTo(Due.NOTHING);
    assertThat(BackupDeadline.of(PACE, AGE_MS, AGE_MS * 2 / 5, 1, false))
        .isEqualTo(Due.AN_IDLE_CORE);
  }

  @Test
  void aThirdRunWaitsUntilTheTaskIsTwiceAsOld() {
    assertThat(BackupDeadline.of(PACE, AGE_MS, AGE_MS - 1, 2, true)).isEqualTo(Due.NOTHING);
    assertThat(BackupDeadline.of(PACE, AGE_MS, AGE_MS, 2, true)).isEqualTo(Due.AN_IDLE_CORE);
  }
}
