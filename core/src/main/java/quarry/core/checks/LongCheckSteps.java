package quarry.core.checks;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import quarry.core.cores.QueuedStep;
import quarry.core.cores.Scheduler;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;

/**
 * The steps of checks that have run for longer than any usual one. Such a step may be honest, or
 * may never end. So its owner pays as it goes, and beyond the ration it gets only idle cores.
 *
 * <p>An honest host spreads its long checks over many peers. So steps that are far longer than
 * their job's others pay sooner, and as many times over as one owner has of them here.
 */
final class LongCheckSteps {
  /** No step is unusual before this. */
  private static final long MIN_UNUSUAL_MS = 10_000;

  private record Tab(OwnerId owner, long paidMs) {}

  private final Clock clock;
  private final Scheduler scheduler;
  private final CheckQuotas checkQuotas;
  private final Map<QueuedStep, Tab> tabs = new LinkedHashMap<>();
  private final Map<QueuedStep, OwnerId> unusual = new LinkedHashMap<>();

  LongCheckSteps(Clock clock, Scheduler scheduler, CheckQuotas checkQuotas) {
    this.clock = clock;
    this.scheduler = scheduler;
    this.checkQuotas = checkQuotas;
  }

  /** To be called every few seconds while the step runs. Says how much it has charged. */
  long review(OwnerId owner, QueuedStep step) {
    long ranMs = step.ranMs(clock.nowMs());
    int crowd = crowdOf(owner, step, ranMs);
    if (ranMs <= Timings.LONGEST_STEP_MS && crowd == 1 && !tabs.containsKey(step)) {
      return 0;
    }
    Tab earlier = tabs.put(step, new Tab(owner, ranMs));
    long micros = 1000 * (ranMs - (earlier == null ? 0 : earlier.paidMs()));
    checkQuotas.charge(owner, crowd * micros);
    scheduler.setSpare(step, checkQuotas.delayMs(owner) > 0);
    return micros;
  }

  private int crowdOf(OwnerId owner, QueuedStep step, long ranMs) {
    if (checkQuotas.isGridSmall()
        || ranMs <= Math.max(MIN_UNUSUAL_MS, 2 * step.longestOfItsJobMs())) {
      unusual.remove(step);
      return 1;
    }
    unusual.keySet().removeIf(other -> !other.isRunning());
    unusual.put(step, owner);
    return Collections.frequency(unusual.values(), owner);
  }

  void forgetEnded() {
    unusual.keySet().removeIf(step -> !step.isRunning());
    tabs.keySet().removeIf(step -> !step.isRunning());
  }

  boolean has(OwnerId owner) {
    forgetEnded();
    return tabs.values().stream().anyMatch(tab -> tab.owner().equals(owner));
  }
}
