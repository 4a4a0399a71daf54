package quarry.core.work;

import quarry.core.checks.Checker;
import quarry.core.cores.Slots;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;

/**
 * Gives this peer's work up while it has no slots. A long step or check is only paused at first,
 * since it could not go on elsewhere. See journal/short-pauses.md.
 */
final class Pause {
  /** A shorter step runs again about as soon as a volunteer's pause ends. */
  private static final long LEAST_KEPT_MS = 5_000;

  /** A step waits for one part in so many of the time that it has run. */
  private static final int RUN_PER_WAIT = 2;

  private final Clock clock;
  private final Slots slots;
  private final Checker checker;
  private final Handover handover;
  private Clock.Timer timer = () -> {};

  Pause(Clock clock, Slots slots, Checker checker, Handover handover) {
    this.clock = clock;
    this.slots = slots;
    this.checker = checker;
    this.handover = handover;
  }

  void setSlots(int count) {
    timer.cancel();
    slots.setCount(count);
    if (count == 0) {
      review(clock.nowMs());
    }
  }

  void leave() {
    setSlots(0);
    giveUpAllUnder(Long.MAX_VALUE);
  }

  private void review(long sinceMs) {
    giveUpAllUnder(Math.max(LEAST_KEPT_MS, RUN_PER_WAIT * (clock.nowMs() - sinceMs)));
    if (slots.hasSteps()) {
      timer = clock.after(Timings.TICK_MS, () -> review(sinceMs));
    }
  }

  private void giveUpAllUnder(long ranMs) {
    checker.abandonAllUnder(ranMs);
    handover.giveBackAllUnder(ranMs);
  }
}
