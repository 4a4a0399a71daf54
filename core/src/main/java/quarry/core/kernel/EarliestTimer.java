package quarry.core.kernel;

import org.jspecify.annotations.Nullable;

/** One timer that rings at the earliest time asked for. Asking for a later one costs nothing. */
public final class EarliestTimer {
  private final Clock clock;
  private final Runnable action;
  private Clock.@Nullable Timer timer;
  private long dueMs;

  public EarliestTimer(Clock clock, Runnable action) {
    this.clock = clock;
    this.action = action;
  }

  public void ringBy(long timeMs) {
    if (timer != null && dueMs <= timeMs) {
      return;
    }
    cancel();
    dueMs = timeMs;
    timer = clock.after(Math.max(0, timeMs - clock.nowMs()), this::ring);
  }

  public void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void ring() {
    timer = null;
    action.run();
  }
}
