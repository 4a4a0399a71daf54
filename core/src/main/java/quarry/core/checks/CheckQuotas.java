package quarry.core.checks;

import quarry.core.cache.Lru;
import quarry.core.cores.Slots;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Credit;
import quarry.core.kernel.RateLimit;
import quarry.core.members.Members;

/**
 * Checks go before other work, so one owner's get at most a part of this peer's time, after a first
 * burst.
 */
final class CheckQuotas {
  /** In a small grid each owner needs a larger part. */
  private static final int MAX_PARTS = 8;

  /** A job's hosts need half of each other's time, and have few others to share that among. */
  static final int FELLOW_HOST_FACTOR = 4;

  private static final double SPARE_PARTS = 0.25;

  private static final long BURST_MS = 20_000;

  /** One long step may run a debt up, but no further than this. */
  private static final long MAX_DEBT_MS = 400_000;

  /** A debtor's checks wait so many times as long as its loans would. */
  private static final int DEBTORS_FACTOR = 30;

  private final Clock clock;
  private final Members members;
  private final Slots slots;
  private final Credit credit;
  private final Lru<OwnerId, RateLimit> quotas = new Lru<>(64);

  CheckQuotas(Clock clock, Members members, Slots slots) {
    this.clock = clock;
    this.members = members;
    this.slots = slots;
    credit = new Credit(clock);
  }

  void charge(OwnerId owner, long micros) {
    long nowMs = clock.nowMs();
    // However many owners ask for all that they can get, some time is left for other work.
    long rivals =
        quotas.entrySet().stream()
            .filter(it -> !it.getKey().equals(owner) && it.getValue().debtMs(nowMs) > BURST_MS / 2)
            .count();
    long costMs =
        (long) ((double) micros * Math.max(parts(), rivals + 1 + SPARE_PARTS))
            / 1000
            / Math.max(1, slots.count());
    quotaOf(owner).charge(nowMs, (double) costMs);
    oweAtLeast(owner, 0);
  }

  void confirmed(Identity host, long micros) {
    credit.finished(host, micros / 1000);
  }

  /** The item ran, and did not lead to its host's answer. Says whether that one is in debt. */
  boolean refuted(Identity host, long micros) {
    credit.wasted(host, micros / 1000);
    long waitMs = DEBTORS_FACTOR * credit.waitMs(host.peer());
    if (waitMs > 0) {
      oweAtLeast(host.owner(), Math.min(BURST_MS + waitMs, MAX_DEBT_MS));
    }
    return waitMs > 0;
  }

  /**
   * Takes away what is left of the owner's burst, for a long check that confirmed nothing. Two of
   * those in a row, asked of every peer at once, would stop the whole grid.
   */
  void forfeit(OwnerId owner) {
    oweAtLeast(owner, BURST_MS + BURST_MS / 2);
  }

  /** How long the owner's next check must wait; 0 if it need not. */
  long delayMs(OwnerId owner) {
    RateLimit quota = quotas.get(owner);
    return quota == null ? 0 : quota.delayMs(clock.nowMs());
  }

  boolean isGridSmall() {
    return parts() == 1;
  }

  private int parts() {
    return Math.clamp(members.size() / 4, 1, MAX_PARTS);
  }

  private void oweAtLeast(OwnerId owner, long debtMs) {
    quotaOf(owner).clampDebt(clock.nowMs(), debtMs, MAX_DEBT_MS);
  }

  private RateLimit quotaOf(OwnerId owner) {
    return quotas.computeIfAbsent(owner, _ -> new RateLimit(1, BURST_MS));
  }
}
