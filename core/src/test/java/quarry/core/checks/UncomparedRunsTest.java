package quarry.core.checks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UncomparedRunsTest {
  @Test
  void theNoticesOfACutStopGrowingWithTheGridUntilTooFewKeepersWouldHear() {
    assertThat(UncomparedRuns.keepersTold(2_500, 1)).isEqualTo(16);
    assertThat(UncomparedRuns.keepersTold(5_000, 1)).isEqualTo(8);
    assertThat(UncomparedRuns.keepersTold(10_000, 1)).isEqualTo(4);
    assertThat(UncomparedRuns.keepersTold(30_000, 1)).isEqualTo(4);
    assertThat(UncomparedRuns.keepersTold(30_000, 2)).isEqualTo(6);
  }
}
