package quarry.core.transport;

/**
 * The counters by which one end of a link notices silence, idleness and crowding. They count ticks,
 * so this machine's own sleep is never taken for the other's silence.
 *
 * <p>While a frame is unanswered, one end at least awaits a sign of life, and so finds out if the
 * link has broken.
 */
public final class LinkTimers {
  /** What a tick asks of the link. */
  public enum Due {
    NOTHING,
    PING,
    BREAK
  }

  /** A peer that is far past its cap on links ends them after as few idle ticks as these. */
  private static final int DISPLACED_WITHIN_TICKS = 3;

  private boolean awaitingSign;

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

  /** Whether a ping has gone unanswered. */
  public boolean isSuspect() {
    return silentTicks > LinkRules.PING_AFTER_TICKS;
  }

  public boolean isReadSlowly() {
    return readSlowlyTicks > 0;
  }

  /** Whether either end has lately had a link that long frames cross slowly. */
  public boolean isCrowded() {
    return crowdedThereTicks > 0 || crowdedHereTicks > 0;
  }

  public void sent(boolean expectsSign) {
    idleTicks = 0;
    awaitingSign |= expectsSign && !answering;
  }

  /**
   * Runs the handler of what has come.
   *
   * @param hasUnsent while frames are queued, the other end must keep showing that it reads them
   */
  public void heard(boolean hasUnsent, Runnable handler) {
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
    return silentTicks == LinkRules.PING_AFTER_TICKS ? Due.PING : Due.NOTHING;
  }
}
