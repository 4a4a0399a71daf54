package quarry.peer.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.wire.Progress;

class JobProfileTest {
  private static final long SECOND = 1_000_000;

  private final Progress.Builder progress =
      Progress.newBuilder()
          .setCpuMicros(100 * SECOND)
          .setReworkCpuMicros(10 * SECOND)
          .setCancelledCpuMicros(20 * SECOND)
          .setCheckCpuMicros(70 * SECOND)
          .setSpentMicros(500 * SECOND)
          .setSpanMicros(10 * SECOND)
          .setWaits(Progress.Waits.newBuilder().setCoreMs(1_000).setCheckMs(3_000));

  @Test
  void timeThatGaveNoResultIsUnfinishedAndAtTheEndRework() {
    JobProfile running = JobProfile.of(progress.build(), 20_000, false);
    JobProfile ended = JobProfile.of(progress.build(), 20_000, true);
    assertThat(running)
        .extracting(
            JobProfile::workS, JobProfile::reworkS, JobProfile::unfinishedS, JobProfile::totalCpuS)
        .containsExactly(70.0, 10.0, 330.0, 500.0);
    assertThat(ended)
        .extracting(
            JobProfile::workS, JobProfile::reworkS, JobProfile::unfinishedS, JobProfile::totalCpuS)
        .containsExactly(70.0, 340.0, 0.0, 500.0);
  }

  @Test
  void anEarlierReleasesProfileAddsUpWithoutTheKeepersCount() {
    assertThat(JobProfile.of(progress.clearSpentMicros().build(), 20_000, true).totalCpuS())
        .isEqualTo(170.0);
  }

  @Test
  void theSpanAndTheWaitsAddUpToTheTimeElapsed() {
    assertThat(waits(20_000)).isEqualTo(new JobProfile.Waits(1, 0, 0, 3, 0, 6));
    assertThat(waits(12_000)).isEqualTo(new JobProfile.Waits(0.5, 0, 0, 1.5, 0, 0));
    progress.setCorelessMs(480_000);
    assertThat(waits(495_000)).isEqualTo(new JobProfile.Waits(480, 0, 0, 3, 0, 2));
  }

  private JobProfile.Waits waits(long elapsedMs) {
    return JobProfile.of(progress.build(), elapsedMs, true).waits();
  }
}
