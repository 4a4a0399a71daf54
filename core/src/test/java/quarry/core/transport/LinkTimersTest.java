package quarry.core.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.core.transport.LinkTimers.Due;

class LinkTimersTest {
  private final LinkTimers link = new LinkTimers();

  private static List<Due> tick(LinkTimers timers, int times) {
    return Stream.generate(() -> timers.tick(false, false)).limit(times).toList();
  }

  @Test
  void aLinkThatIsKeptAliveOutlastsOneThatWasUsedOnceAndMoreRecently() {
    for (int i = 0; i < 5; i++) {
      link.heard(false, () -> {});
      tick(link, LinkRules.KEEP_ALIVE_TICKS);
    }
    LinkTimers caller = new LinkTimers();
    caller.heard(false, () -> {});
    tick(caller, 1);
    assertThat(caller.dispensability()).isGreaterThan(link.dispensability());
  }

  @Test
  void onlyAnEarlyGoodbyeShowsALackOfRoom() {
    tick(link, LinkRules.SPARE_AFTER_TICKS - 1);
    link.heard(false, link::heardBye);
    assertThat(link.wasDisplaced()).isFalse();
    LinkTimers brief = new LinkTimers();
    tick(brief, 2);
    brief.heard(false, brief::heardBye);
    assertThat(brief.wasDisplaced()).isTrue();
  }

  @Test
  void anAnswerAwaitsNoSignSinceTheAskerDoes() {
    link.heard(false, () -> link.sent(true));
    assertThat(tick(link, LinkRules.BROKEN_AFTER_TICKS)).containsOnly(Due.NOTHING);
  }

  @Test
  void aReplyToAnAnswerAwaitsOneAgain() {
    link.sent(true);
    link.heard(false, () -> link.sent(true));
    assertThat(tick(link, LinkRules.BROKEN_AFTER_TICKS)).containsSubsequence(Due.PING, Due.BREAK);
  }
}
