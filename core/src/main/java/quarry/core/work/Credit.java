package quarry.core.work;

import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;

/**
 * How each member's loans have ended at this peer. Nothing shows that a job needs a task, but a
 * member whose loans are dropped unfinished more than they are finished runs into debt, and then
 * gets only cores that have been idle for ever longer. It rests on what this peer has timed itself,
 * so nobody can be slandered. See journal/credit.md.
 */
final class Credit {
  /** Each such debt doubles the idle time. */
  private static final long DOUBLING_MS = 8_000;

  /** Of one loan, so that a cancel or a split is no long ban. */
  private static final long MAX_CHARGE_MS = 12_000;

  /** Finished loans pay in advance for at most so much. */
  private static final long MAX_CREDIT_MS = 30_000;

  private static final long MAX_DEBT_MS = 7 * DOUBLING_MS;

  /** A debt shrinks by one part in so many of the time that passes. */
  private static final int TIME_PER_FORGIVEN = 100;

  /** Within the two seconds in which an idle core finds work. */
  private static final long FIRST_IDLE_MS = 1_000;

  private static final int REMEMBERED = 1024;

  private record Debt(long ms, long atMs) {}

  private final Clock clock;

  // Apart, so that many honest lenders push out no debtor.
  private final Lru<OwnerId, Debt> debts = new Lru<>(REMEMBERED);
  private final Lru<OwnerId, Long> creditsMs = new Lru<>(REMEMBERED / 8);

  /** A thief knows lenders only by their machines. */
  private final Lru<PeerId, OwnerId> debtorsMachines = new Lru<>(REMEMBERED);

  Credit(Clock clock) {
    this.clock = clock;
  }

  void finished(Identity lender, long workedMs) {
    add(lender, -workedMs);
  }

  void dropped(Identity lender, long workedMs) {
    add(lender, Math.min(workedMs, MAX_CHARGE_MS));
  }

  /** For how long a core must have been idle before it borrows from the peer. */
  long idleFirstMs(PeerId lender) {
    OwnerId owner = debtorsMachines.get(lender);
    long doublings = owner == null ? 0 : debtMs(owner) / DOUBLING_MS;
    return doublings <= 0 ? 0 : FIRST_IDLE_MS << (doublings - 1);
  }

  /** Whether a loan has come from a debtor's machine that the thief did not know to be one. */
  boolean unmasks(Identity lender) {
    return debtMs(lender.owner()) >= DOUBLING_MS
        && debtorsMachines.put(lender.peer(), lender.owner()) == null;
  }

  private void add(Identity lender, long ms) {
    if (ms == 0) {
      return;
    }
    OwnerId owner = lender.owner();
    long debtMs = Math.clamp(debtMs(owner) + ms, -MAX_CREDIT_MS, MAX_DEBT_MS);
    if (debtMs > 0) {
      creditsMs.remove(owner);
      debts.put(owner, new Debt(debtMs, clock.nowMs()));
      debtorsMachines.put(lender.peer(), owner);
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
