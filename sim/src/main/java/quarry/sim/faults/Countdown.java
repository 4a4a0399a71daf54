package quarry.sim.faults;

import quarry.core.kernel.Clock;
import quarry.core.kernel.Workers;

/** A step that only waits. Its time stands still while it is paused. */
public final class Countdown implements Workers.Step {
  private final Clock clock;
  private final Runnable action;
  private Clock.Timer timer;
  private long dueMs;
  private long pausedMs;

  public Countdown(Clock clock, long delayMs, Runnable action) {
    this.clock = clock;
    this.action = action;
    dueMs = clock.nowMs() + delayMs;
    timer = clock.after(delayMs, action);
  }

  public long leftMs() {
    return dueMs - clock.nowMs();
  }

  @Override
  public void setPaused(boolean paused) {
    if (paused) {
      pausedMs = clock.nowMs();
      timer.cancel();
    } else {
      dueMs += clock.nowMs() - pausedMs;
      timer = clock.after(Math.max(0, dueMs - clock.nowMs()), action);
    }
  }

  @Override
  public void hurry() {}

  @Override
  public void cancel() {
    timer.cancel();
  }
}
