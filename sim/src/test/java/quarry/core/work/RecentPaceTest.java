package quarry.core.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.wire.Progress;

class RecentPaceTest {
  private final RecentPace pace = new RecentPace();
  private final Progress.Builder progress = Progress.newBuilder();
  private long nowMs;

  @ParameterizedTest
  @ValueSource(doubles = {0, 1})
  void aWaitOrACrawlIsSoonForgotten(double perSecond) {
    assertThat(work(4, 100)).as("too little to go by").isZero();
    assertThat(work(60, perSecond)).isEqualTo(perSecond);
    assertThat(work(22, 100)).isEqualTo(100);
  }

  @Test
  void aPaceThatIsKnownOutlastsAWaitAndACrash() {
    work(20, 100);
    assertThat(work(10, 0)).isEqualTo(100);
    progress.setWorkDone(progress.getWorkDone() - 500);
    assertThat(work(2, 100)).isEqualTo(100);
  }

  @Test
  void workThatAResumedJobReadsBackIsNoPace() {
    work(2, 100);
    progress.setWorkDone(progress.getWorkDone() + 15_000).setWorkRegained(15_000);
    assertThat(work(9, 100)).isEqualTo(100);
  }

  private double work(int seconds, double perSecond) {
    double seen = 0;
    for (int i = 0; i < seconds; i++) {
      nowMs += 1000;
      seen = pace.perSecond(progress.setWorkDone(progress.getWorkDone() + perSecond), nowMs);
    }
    return seen;
  }
}
