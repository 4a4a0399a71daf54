package quarry.peer.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class AnswerDeadlineTest {
  private final AtomicLong nowMs = new AtomicLong();
  private final AnswerDeadline deadline = new AnswerDeadline(nowMs::get);

  @Test
  void compilingSigningAndSavingShareTenSeconds() {
    nowMs.set(4000);
    assertThat(deadline.leftMs()).isBetween(4000L, 6000L);
    nowMs.set(9000);
    assertThat(deadline.leftMs()).isLessThanOrEqualTo(1000);
  }

  @Test
  void theGridGetsThreeSecondsAfterAnyCompilation() {
    nowMs.set(60_000);
    assertThat(deadline.leftMs()).isEqualTo(3000);
  }
}
