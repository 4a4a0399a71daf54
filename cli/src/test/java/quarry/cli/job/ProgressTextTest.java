package quarry.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProgressTextTest {
  @Test
  void aSweepsTimeLeftFollowsItsFinishedRows() {
    assertThat(ProgressText.rows(0, 40, 9000)).isEqualTo("0 of 40 rows; ");
    assertThat(ProgressText.rows(10, 40, 9000)).matches("10 of 40 rows, about 27.* s left; ");
    assertThat(ProgressText.rows(40, 40, 9000)).isEqualTo("40 of 40 rows; ");
  }
}
