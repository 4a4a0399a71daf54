package quarry.core.cores;

import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.RateLimit;

/**
 * Lets a job that has had little run out of its researcher's turn. Otherwise that researcher's
 * share goes to their large jobs on other peers, and the small one waits here until those end. Each
 * researcher's allowance is small, so a flood of small jobs gains little.
 */
final class HeadStarts {
  private static final long MAX_DEBT_MS = 60_000;

  /** An allowance refills at a core's time over this. */
  private static final int COST_FACTOR = 10;

  /** What a job has had counts as debt, so that large jobs cannot use up a later one's start. */
  private static final int ATTAINED_FACTOR = 6;

  private final Clock clock;
  private final Lru<OwnerId, RateLimit> allowances = new Lru<>(256);

  HeadStarts(Clock clock) {
    this.clock = clock;
  }

  boolean allows(OwnerId researcher, long attainedMicros) {
    return attainedMicros >= 0
        && attainedMicros / 1000 < (MAX_DEBT_MS - debtMs(researcher)) / ATTAINED_FACTOR;
  }

  void charge(OwnerId researcher, long micros) {
    RateLimit allowance =
        allowances.computeIfAbsent(researcher, _ -> new RateLimit(1, MAX_DEBT_MS));
    long costMs = COST_FACTOR * micros / 1000;
    allowance.charge(clock.nowMs(), (double) costMs);
    allowance.clampDebt(clock.nowMs(), 0, 2 * MAX_DEBT_MS);
  }

  private long debtMs(OwnerId researcher) {
    RateLimit allowance = allowances.get(researcher);
    return allowance == null ? 0 : allowance.debtMs(clock.nowMs());
  }
}
