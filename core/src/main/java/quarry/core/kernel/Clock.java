package quarry.core.kernel;

/** Time and timers. No result may depend on them: they only decide when to try again. */
public interface Clock {
  /** Never goes back. Across a sleep it may stand still or leap, as operating systems differ. */
  long nowMs();

  /** Unix time, which the user can set to anything. Only for expiry dates. */
  long wallMs();

  /** Runs the action on the peer's thread, never inside this call. */
  Timer after(long delayMs, Runnable action);

  /**
   * The delay until something that repeats this often is next due, which may be soon. Waking a peer
   * costs more than most messages do, so a real clock has all peers' periodic work fall together.
   */
  default long period(long aboutMs) {
    return aboutMs;
  }

  /** The same for what the peers must not all do at once. It falls together only on this peer. */
  default long ownPeriod(long aboutMs) {
    return aboutMs;
  }

  /** Runs the action at the peer's next tick, which is within about a second. It is for polls. */
  default Timer atTick(Runnable action) {
    return after(period(Timings.TICK_MS), action);
  }

  /** From that time to the next multiple of the period. */
  static long untilBeat(long wallMs, long aboutMs) {
    // A timer may fire a little early by the wall clock, and must not then fire again at once.
    long marginMs = aboutMs / 8;
    return aboutMs + marginMs - Math.floorMod(wallMs + marginMs, aboutMs);
  }

  /** A pending action. */
  interface Timer {
    void cancel();
  }
}
