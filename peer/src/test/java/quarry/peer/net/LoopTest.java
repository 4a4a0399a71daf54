package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.core.kernel.Clock;

class LoopTest {
  @Test
  void aPeriodEndsOnTheBeatAndNeverAtOnce() {
    for (long wallMs = 0; wallMs < 3000; wallMs++) {
      long delayMs = Clock.untilBeat(wallMs, 1000);
      assertThat((wallMs + delayMs) % 1000).isZero();
      assertThat(delayMs).isBetween(125L, 1125L);
    }
  }
}
