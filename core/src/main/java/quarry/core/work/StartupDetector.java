package quarry.core.work;

import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;
import quarry.core.members.Members;

/** Tells a peer that has just started whether others are still starting too. */
final class StartupDetector {
  private final Clock clock;
  private final Members members;
  private final long startedMs;
  private long latestMs;
  private int size;

  StartupDetector(Clock clock, Members members) {
    this.clock = clock;
    this.members = members;
    startedMs = clock.nowMs();
    latestMs = startedMs;
  }

  /** It sees only the growth from one call to the next. */
  boolean areUnderWay() {
    long nowMs = clock.nowMs();
    latestMs = members.size() > size ? nowMs : latestMs;
    size = members.size();
    return nowMs - startedMs < Timings.ARRIVALS_MS && nowMs - latestMs < Timings.ARRIVAL_GAP_MS;
  }
}
