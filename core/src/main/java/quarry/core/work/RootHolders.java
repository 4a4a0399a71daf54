package quarry.core.work;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.loans.Loan;
import quarry.core.loans.TaskLoans;
import quarry.core.members.Eligibility;
import quarry.core.placement.Retries;

/**
 * What one keeper still believes about a root's holders. Neither another keeper's word on who holds
 * it, nor a holder's on why it failed, can be proven, so each has a budget.
 */
final class RootHolders {
  private static final int MAX_OWNERS = 256;
  private static final int MAX_LEADS = 8;
  private static final int MAX_REPEATS = 3;

  /** A silent holder is given up sooner, but one that keeps passing the root on is never silent. */
  private static final long MAX_AWAIT_MS = 15_000;

  private static final class Past {
    final Retries retries = new Retries();
    long restsUntilMs = Long.MIN_VALUE;
    boolean hasHeld;
  }

  private final Clock clock;
  private final Eligibility eligibility;
  private final TaskLoans taskLoans;
  private final int liars;
  private final Lru<Long, Past> pasts = new Lru<>(MAX_OWNERS);

  /** The last f owners whose trouble has counted against the root. */
  private final ArrayDeque<Long> troubled = new ArrayDeque<>(0);

  /** Whom a keeper has last named, until that peer says that it holds the root, or is given up. */
  private @Nullable PeerId named;

  private long awaitedUntilMs = Long.MIN_VALUE;

  /** How many more names to act on before they are borne out. A true one is not counted. */
  private int leads = MAX_LEADS;

  /** How many more earlier holders get a new deadline before this keeper lends the root itself. */
  private int repeats = MAX_REPEATS;

  RootHolders(Clock clock, Eligibility eligibility, TaskLoans taskLoans, int collusion) {
    this.clock = clock;
    this.eligibility = eligibility;
    this.taskLoans = taskLoans;
    liars = Math.max(1, collusion);
  }

  /**
   * Whether a senior keeper's word is enough for this peer to replace a holder that is not late.
   */
  boolean mayReplace(PeerId holder) {
    return leads > 0 && !taskLoans.hasTried(holder);
  }

  /** Another keeper has named it, and it has a loan from this one. */
  void named(PeerId holder) {
    if (!holder.equals(named) && !taskLoans.hasTried(holder)) {
      named = holder;
      awaitedUntilMs = leads > 0 ? clock.nowMs() + MAX_AWAIT_MS : Long.MIN_VALUE;
      leads = Math.max(0, leads - 1);
    }
  }

  /**
   * Gives the peer that was named a deadline of its own, once it answers. Says whether the old
   * deadline is void, for that reason or while its answer is awaited.
   */
  boolean review() {
    PeerId holder = named;
    Loan loan =
        taskLoans.loans().stream().filter(it -> it.holder().equals(holder)).findAny().orElse(null);
    if (loan != null && !loan.isConfirmed()) {
      return clock.nowMs() < awaitedUntilMs;
    }
    named = null;
    if (loan == null) {
      return false;
    }
    Past past = pastOf(loan.holder());
    if (past.hasHeld && repeats == 0) {
      return false;
    }
    repeats -= past.hasHeld ? 1 : 0;
    leads = Math.min(MAX_LEADS, leads + (past.hasHeld ? 0 : 1));
    past.hasHeld = true;
    taskLoans.restartFor(loan.holder());
    return true;
  }

  /** This keeper has chosen a holder itself. */
  void lent() {
    repeats = MAX_REPEATS;
  }

  /**
   * The holder has failed, and waits longer each time for its next turn. Says whether that counts
   * against the root too: f members alone cannot make it seem too hard for anyone.
   */
  boolean failed(PeerId holder, String why) {
    Past past = pastOf(holder);
    past.restsUntilMs = clock.nowMs() + past.retries.failed(why);
    long owner = eligibility.ownerOf(holder);
    if (troubled.contains(owner)) {
      return false;
    }
    troubled.add(owner);
    if (troubled.size() > liars) {
      troubled.removeFirst();
    }
    return true;
  }

  boolean isResting(PeerId thief) {
    Past past = pasts.get(eligibility.ownerOf(thief));
    return past != null && clock.nowMs() < past.restsUntilMs;
  }

  private Past pastOf(PeerId peer) {
    return pasts.computeIfAbsent(eligibility.ownerOf(peer), _ -> new Past());
  }
}
