package quarry.core.kernel;

import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;

/**
 * What has come of one kind of work that members ask of this peer. Nothing shows beforehand that a
 * job needs it, but a member who wastes more time than it uses well runs into debt, and must then
 * wait for ever longer. It rests on what this peer has timed itself, so nobody can be slandered.
 * See journal/credit.md.
 */
public final class Credit {
  /** Each such debt doubles the wait. */
  private static final long DOUBLING_MS = 8_000;

  /** Of one loan or check, so that a cancel or a split is no long ban. */
  private static final long MAX_CHARGE_MS = 12_000;

  /** Finished work pays in advance for at most so much. */
  private static final long MAX_CREDIT_MS = 30_000;

  private static final long MAX_DEBT_MS = 7 * DOUBLING_MS;

  /** A debt shrinks by one part in so many of the time that passes. */
  private static final int TIME_PER_FORGIVEN = 100;

  /** Within the two seconds in which an idle core finds work. */
  private static final long FIRST_WAIT_MS = 1_000;

  private static final int REMEMBERED = 1024;

  private record Debt(long ms, long atMs) {}

  private final Clock clock;

  // Apart, so that many honest members push out no debtor.
  private final Lru<OwnerId, Debt> debts = new Lru<>(REMEMBERED);
  private final Lru<OwnerId, Long> creditsMs = new Lru<>(REMEMBERED / 8);

  /** A thief knows lenders only by their machines. */
  private final Lru<PeerId, OwnerId> debtorsMachines = new Lru<>(REMEMBERED);

  public Credit(Clock clock) {
    this.clock = clock;
  }

  public void finished(Identity asker, long workedMs) {
    add(asker, -workedMs);
  }

  public void wasted(Identity asker, long workedMs) {
    add(asker, Math.min(workedMs, MAX_CHARGE_MS));
  }

  /** 0 unless the peer's owner is in debt. */
  public long waitMs(PeerId asker) {
    OwnerId owner = debtorsMachines.get(asker);
    long doublings = owner == null ? 0 : debtMs(owner) / DOUBLING_MS;
    return doublings <= 0 ? 0 : FIRST_WAIT_MS << (doublings - 1);
  }

  private void add(Identity asker, long ms) {
    if (ms == 0) {
      return;
    }
    OwnerId owner = asker.owner();
    long debtMs = Math.clamp(debtMs(owner) + ms, -MAX_CREDIT_MS, MAX_DEBT_MS);
    if (debtMs > 0) {
      creditsMs.remove(owner);
      debts.put(owner, new Debt(debtMs, clock.nowMs()));
      debtorsMachines.put(asker.peer(), owner);
    } else {
      debts.remove(owner);
      creditsMs.put(owner, -debtMs);
    }
  }

  /** Negative for a member in credit. */
  private long debtMs(OwnerId owner) {
    Debt debt = debts.get(owner);
    return debt == null
        ? -creditsMs.getOrDefault(owner, 0L)
        : Math.max(0, debt.ms() - (clock.nowMs() - debt.atMs()) / TIME_PER_FORGIVEN);
  }
}
