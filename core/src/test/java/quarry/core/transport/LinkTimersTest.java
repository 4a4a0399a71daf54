package quarry.core.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.core.kernel.Clock;
import quarry.core.transport.LinkTimers.Ask;
import quarry.core.transport.LinkTimers.Due;

class LinkTimersTest {
  private long nowMs;
  private final Clock clock =
      new Clock() {
        @Override
        public long nowMs() {
          return nowMs;
        }

        @Override
        public long wallMs() {
          return nowMs;
        }

        @Override
        public Timer after(long delayMs, Runnable action) {
          throw new UnsupportedOperationException();
        }
      };
  private final LinkTimers link = new LinkTimers(clock);
  private final LinkTimers other = new LinkTimers(clock);

  private static List<Due> tick(LinkTimers timers, int times) {
    return Stream.generate(() -> timers.tick(false, false)).limit(times).toList();
  }

  @Test
  void aLinkThatIsKeptAliveOutlastsOneThatWasUsedOnceAndMoreRecently() {
    for (int i = 0; i < 5; i++) {
      link.heard(Ask.NOTHING, false, () -> {});
      tick(link, LinkRules.KEEP_ALIVE_TICKS);
    }
    LinkTimers caller = new LinkTimers(clock);
    caller.heard(Ask.NOTHING, false, () -> {});
    tick(caller, 1);
    assertThat(caller.dispensability()).isGreaterThan(link.dispensability());
  }

  @Test
  void onlyAnEarlyGoodbyeShowsALackOfRoom() {
    tick(link, LinkRules.SPARE_AFTER_TICKS - 1);
    link.heard(Ask.NOTHING, false, link::heardBye);
    assertThat(link.wasDisplaced()).isFalse();
    LinkTimers brief = new LinkTimers(clock);
    tick(brief, 2);
    brief.heard(Ask.NOTHING, false, brief::heardBye);
    assertThat(brief.wasDisplaced()).isTrue();
  }

  @Test
  void anAnswerAwaitsNoSignSinceTheAskerDoes() {
    link.heard(Ask.NOTHING, false, () -> link.sent(true, false));
    assertThat(tick(link, LinkRules.BROKEN_AFTER_TICKS)).containsOnly(Due.NOTHING);
  }

  @Test
  void aReplyToAnAnswerAwaitsOneAgain() {
    link.sent(true, false);
    link.heard(Ask.NOTHING, false, () -> link.sent(true, false));
    assertThat(tick(link, LinkRules.BROKEN_AFTER_TICKS)).containsSubsequence(Due.PING, Due.BREAK);
  }

  @Test
  void aFrameWithNoAnswerCostsOneSignAndNoPing() {
    other.heard(link.sent(true, true), false, () -> {});
    assertThat(tick(link, 2)).containsOnly(Due.NOTHING);
    assertThat(tick(other, 4)).containsExactly(Due.NOTHING, Due.PONG, Due.NOTHING, Due.NOTHING);
  }

  @Test
  void aLateAnswerIsTheSignAndAsksForOneItself() {
    other.heard(link.sent(true, true), false, () -> {});
    tick(other, 1);
    link.heard(other.sent(true, true), false, () -> {});
    assertThat(tick(other, 2)).containsOnly(Due.NOTHING);
    assertThat(tick(link, 2)).endsWith(Due.PONG);
  }

  @Test
  void framesThatCrossAreEachOthersSigns() {
    Ask there = link.sent(true, true);
    Ask back = other.sent(true, true);
    other.heard(there, false, () -> {});
    link.heard(back, false, () -> {});
    assertThat(tick(link, LinkRules.BROKEN_AFTER_TICKS)).containsOnly(Due.NOTHING);
    assertThat(tick(other, LinkRules.BROKEN_AFTER_TICKS)).containsOnly(Due.NOTHING);
  }

  @Test
  void aSilentEndIsSuspectAfterThreeSecondsAndLostAfterEightTicks() {
    link.sent(true, true);
    nowMs = 2100;
    assertThat(tick(link, 3)).endsWith(Due.PING);
    assertThat(link.isSuspect()).isFalse();
    nowMs = 3000;
    assertThat(link.isSuspect()).isTrue();
    assertThat(tick(link, LinkRules.BROKEN_AFTER_TICKS - 3)).endsWith(Due.BREAK);
  }

  @Test
  void aFrameThatCannotAskBringsThePingBack() {
    link.sent(true, true);
    assertThat(link.sent(true, false)).isEqualTo(Ask.NOTHING);
    assertThat(tick(link, 2)).endsWith(Due.PING);
  }
}
