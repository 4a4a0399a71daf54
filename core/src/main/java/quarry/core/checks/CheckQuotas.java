package quarry.core.checks;

import quarry.core.cache.Lru;
import quarry.core.cores.Slots;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Credit;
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

  /** When each owner's recent checks will have come down to its part. */
  private final Lru<OwnerId, Long> paidOffMs = new Lru<>(64);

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
        paidOffMs.entrySet().stream()
            .filter(it -> !it.getKey().equals(owner) && it.getValue() > nowMs + BURST_MS / 2)
            .count();
    long costMs =
        (long) ((double) micros * Math.max(parts(), rivals + 1 + SPARE_PARTS))
            / 1000
            / Math.max(1, slots.count());
    long untilMs = Math.max(nowMs, paidOffMs.getOrDefault(owner, nowMs)) + costMs;
    paidOffMs.put(owner, Math.min(untilMs, nowMs + MAX_DEBT_MS));
  }

  void confirmed(Identity host, long micros) {
    credit.finished(host, micros / 1000);
  }

  /** The item ran, and did not lead to its host's answer. Says whether that one is in debt. */
  boolean refuted(Identity host, long micros) {
    credit.wasted(host, micros / 1000);
    long waitMs = DEBTORS_FACTOR * credit.waitMs(host.peer());
    if (waitMs > 0) {
      paidOffMs.merge(
          host.owner(), clock.nowMs() + Math.min(BURST_MS + waitMs, MAX_DEBT_MS), Math::max);
    }
    return waitMs > 0;
  }

  /**
   * Takes away what is left of the owner's burst, for a long check that confirmed nothing. Two of
   * those in a row, asked of every peer at once, would stop the whole grid.
   */
  void forfeit(OwnerId owner) {
    paidOffMs.merge(owner, clock.nowMs() + BURST_MS + BURST_MS / 2, Math::max);
  }

  /** How long the owner's next check must wait; 0 if it need not. */
  long delayMs(OwnerId owner) {
    long nowMs = clock.nowMs();
    return Math.max(0, paidOffMs.getOrDefault(owner, nowMs) - nowMs - BURST_MS);
  }

  boolean isGridSmall() {
    return parts() == 1;
  }

  private int parts() {
    return Math.clamp(members.size() / 4, 1, MAX_PARTS);
  }
}
