package quarry.core.kernel;

/** A clock whose every timer is followed by one more action. */
public record FollowedClock(Clock clock, Runnable then) implements Clock {
  @Override
  public long nowMs() {
    return clock.nowMs();
  }

  @Override
  public long period(long aboutMs) {
    return clock.period(aboutMs);
  }

  @Override
  public long wallMs() {
    return clock.wallMs();
  }

  @Override
  public Timer after(long delayMs, Runnable action) {
    return clock.after(
        delayMs,
        () -> {
          try {
            action.run();
          } finally {
            then.run();
          }
        });
  }
}
