package quarry.core.transport;

import quarry.core.kernel.Clock;

/**
 * The counters by which one end of a link notices silence, idleness and crowding. They count ticks,
 * so this machine's own sleep is never taken for the other's silence.
 *
 * <p>While a frame is unanswered, one end at least awaits a sign of life, and so finds out if the
 * link has broken. The frame itself asks for that sign, and whatever the other end next sends is
 * one. Only if it has nothing to send by its second tick does the sign cost a frame.
 */
public final class LinkTimers {
  /** What a tick asks of the link. */
  public enum Due {
    NOTHING,
    PING,
    PONG,
    BREAK
  }

  /** What a frame asks of its reader. */
  public enum Ask {
    NOTHING,
    /** If the reader awaits a sign too, their frames have crossed, and each is the other's. */
    SIGN_UNLESS_CROSSED,
    /** The frame is itself the sign that the reader awaits. */
    SIGN
  }

  /** A peer that is far past its cap on links ends them after as few idle ticks as these. */
  private static final int DISPLACED_WITHIN_TICKS = 3;

  private static final int SUSPECT_TICKS = LinkRules.PING_AFTER_TICKS + 1;

  private final Clock clock;
  private boolean awaitingSign;

  /** Whether the other end knows that, so that no ping is needed. */
  private boolean hasAsked;

  private long askedMs;

  /** In how many ticks the other end must get a sign, or 0 if it has asked for none. */
  private int signDueTicks;

  /** Whether a frame is being handled whose sender awaits a sign. An answer to it needs none. */
  private boolean answering;

  private boolean owesCrowded;
  private int ticks;
  private int silentTicks;
  private int idleTicks;
  private int idleTicksWhenHeard;
  private boolean wasDisplaced;

  // How many more ticks each of these holds for.
  private int readSlowlyTicks;
  private int crowdedThereTicks;
  private int crowdedHereTicks;

  public LinkTimers(Clock clock) {
    this.clock = clock;
  }

  public int idleTicks() {
    return idleTicks;
  }

  /**
   * Its idle time over the time for which it was in use. At the cap on links the highest goes, so
   * that callers who come once do not displace the peers that are registered or relayed here.
   */
  public double dispensability() {
    return idleTicks / (1.0 + ticks - idleTicks);
  }

  /** Whether a sign of life is overdue. */
  public boolean isSuspect() {
    // The other end's ticks may fall just before this one's, and its sign needs time to come.
    boolean isOnItsWay =
        hasAsked
            && silentTicks == SUSPECT_TICKS
            && clock.nowMs() - askedMs < SUSPECT_TICKS * LinkRules.TICK_MS;
    return silentTicks >= SUSPECT_TICKS && !isOnItsWay;
  }

  public boolean isReadSlowly() {
    return readSlowlyTicks > 0;
  }

  /** Whether either end has lately had a link that long frames cross slowly. */
  public boolean isCrowded() {
    return crowdedThereTicks > 0 || crowdedHereTicks > 0;
  }

  /**
   * Says what the frame is to ask.
   *
   * @param mayAsk false if the question would come late, or not be understood. A ping then follows
   */
  public Ask sent(boolean expectsSign, boolean mayAsk) {
    boolean asks = expectsSign && !answering && !awaitingSign && mayAsk;
    Ask ask = !asks ? Ask.NOTHING : signDueTicks > 0 ? Ask.SIGN : Ask.SIGN_UNLESS_CROSSED;
    idleTicks = 0;
    awaitingSign |= expectsSign && !answering;
    hasAsked = mayAsk && (hasAsked || asks);
    askedMs = asks ? clock.nowMs() : askedMs;
    signDueTicks = 0;
    return ask;
  }

  /**
   * Runs the handler of what has come.
   *
   * @param hasUnsent while frames are queued, the other end must keep showing that it reads them
   */
  public void heard(Ask ask, boolean hasUnsent, Runnable handler) {
    if (signDueTicks == 0 && (ask == Ask.SIGN || (ask == Ask.SIGN_UNLESS_CROSSED && !hasAsked))) {
      signDueTicks = LinkRules.PING_AFTER_TICKS;
    }
    hasAsked = false;
    answering = !awaitingSign;
    awaitingSign = hasUnsent;
    silentTicks = 0;
    idleTicksWhenHeard = idleTicks;
    idleTicks = 0;
    try {
      handler.run();
    } finally {
      answering = false;
    }
  }

  /** The other end has retired the link. One that is new has lost to a dial that crossed it. */
  public void heardBye() {
    wasDisplaced = ticks > 1 && idleTicksWhenHeard <= DISPLACED_WITHIN_TICKS;
  }

  /** Whether the other end seems to have ended it for lack of room. */
  public boolean wasDisplaced() {
    return wasDisplaced;
  }

  public void heardSlow() {
    readSlowlyTicks = LinkRules.SLOW_TICKS;
  }

  /** It is no use of the link, or two crowded peers would keep it open to tell each other so. */
  public void heardCrowded() {
    silentTicks = 0;
    crowdedThereTicks = LinkRules.CROWDED_TICKS;
  }

  /** This machine's answers may be late. The other end of an idle link need not know. */
  public void noteCrowded() {
    if (crowdedHereTicks <= LinkRules.CROWDED_TICKS - LinkRules.SLOW_TICKS
        && idleTicks < LinkRules.SLOW_TICKS) {
      crowdedHereTicks = LinkRules.CROWDED_TICKS;
      owesCrowded = true;
    }
  }

  /** Whether the other end has yet to be told of {@link #noteCrowded}. The caller tells it. */
  public boolean takeCrowdedNews() {
    boolean isNews = owesCrowded && crowdedHereTicks > 0;
    owesCrowded = false;
    return isNews;
  }

  /**
   * Counts one tick.
   *
   * @param isMidTransfer whether a long frame is on its way
   * @param awaitsSign whether it does so whatever was sent, as after a goodbye
   */
  public Due tick(boolean isMidTransfer, boolean awaitsSign) {
    ticks++;
    idleTicks = isMidTransfer ? 0 : idleTicks + 1;
    silentTicks = awaitingSign || awaitsSign ? silentTicks + 1 : 0;
    readSlowlyTicks = Math.max(0, readSlowlyTicks - 1);
    crowdedThereTicks = Math.max(0, crowdedThereTicks - 1);
    crowdedHereTicks = Math.max(0, crowdedHereTicks - 1);
    if (silentTicks >= LinkRules.BROKEN_AFTER_TICKS) {
      return Due.BREAK;
    }
    boolean pongs = signDueTicks == 1;
    signDueTicks = Math.max(0, signDueTicks - 1);
    if (silentTicks == (hasAsked ? SUSPECT_TICKS : LinkRules.PING_AFTER_TICKS)) {
      return Due.PING;
    }
    return pongs ? Due.PONG : Due.NOTHING;
  }
}
