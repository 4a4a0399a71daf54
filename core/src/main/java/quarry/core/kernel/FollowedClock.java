package quarry.core.kernel;

/** A clock whose every timer, and every tick as a whole, is followed by one more action. */
public final class FollowedClock implements Clock {
  private final Clock clock;
  private final Runnable then;
  private final Tick tick;

  public FollowedClock(Clock clock, Runnable then) {
    this.clock = clock;
    this.then = then;
    tick = new Tick(all -> clock.atTick(followed(all, then)));
  }

  @Override
  public long nowMs() {
    return clock.nowMs();
  }

  @Override
  public long period(long aboutMs) {
    return clock.period(aboutMs);
  }

  @Override
  public long ownPeriod(long aboutMs) {
    return clock.ownPeriod(aboutMs);
  }

  @Override
  public long wallMs() {
    return clock.wallMs();
  }

  @Override
  public Timer after(long delayMs, Runnable action) {
    return clock.after(delayMs, followed(action, then));
  }

  @Override
  public Timer atTick(Runnable action) {
    return tick.add(action);
  }

  private static Runnable followed(Runnable action, Runnable then) {
    return () -> {
      try {
        action.run();
      } finally {
        then.run();
      }
    };
  }
}
