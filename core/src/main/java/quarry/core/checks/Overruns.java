package quarry.core.checks;

import java.util.LinkedHashMap;
import java.util.Map;
import quarry.core.cores.Scheduler;
import quarry.core.cores.Turn;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;

/**
 * The steps of checks that have run for longer than any usual one. Such a step may be honest, or
 * may never end. So its owner pays as it goes, and beyond the ration it gets only idle cores.
 */
final class Overruns {
  private record Tab(OwnerId owner, long paidMs) {}

  private final Clock clock;
  private final Scheduler scheduler;
  private final Rations rations;
  private final Map<Turn, Tab> tabs = new LinkedHashMap<>();

  Overruns(Clock clock, Scheduler scheduler, Rations rations) {
    this.clock = clock;
    this.scheduler = scheduler;
    this.rations = rations;
  }

  /** To be called every few seconds while the step runs. Says how much it has charged. */
  long review(OwnerId owner, Turn step) {
    long ranMs = step.ranMs(clock.nowMs());
    if (ranMs <= Timings.LONGEST_STEP_MS) {
      return 0;
    }
    Tab earlier = tabs.put(step, new Tab(owner, ranMs));
    long micros = 1000 * (ranMs - (earlier == null ? 0 : earlier.paidMs()));
    rations.charge(owner, micros);
    scheduler.setSpare(step, rations.delayMs(owner) > 0);
    return micros;
  }

  boolean has(OwnerId owner) {
    tabs.keySet().removeIf(step -> !step.isRunning());
    return tabs.values().stream().anyMatch(tab -> tab.owner().equals(owner));
  }
}
