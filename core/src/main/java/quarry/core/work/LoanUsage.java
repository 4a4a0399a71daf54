package quarry.core.work;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Evidence;
import quarry.core.graph.Node;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Timings;
import quarry.model.Weight;
import quarry.wire.LoanMessage;

/**
 * What each member's loans take of this peer's room and time. A lender can keep a loan open for
 * ever.
 */
final class LoanUsage {
  private static final long MAX_BYTES_PER_OWNER = 64 << 20;

  /** Work goes on for so long after its lender has fallen silent. */
  private static final long UNNOTICED_MS = Timings.SILENT_TICKS * Timings.TICK_MS;

  private static final class Loan {
    final Identity lender;
    final long bytes;
    long workedMs;
    boolean isReleased;
    boolean isCharged;

    Loan(Identity lender, long bytes) {
      this.lender = lender;
      this.bytes = bytes;
    }
  }

  private record Sum(int loans, long bytes) {
    @Nullable Sum plus(Sum more) {
      return loans + more.loans == 0 ? null : new Sum(loans + more.loans, bytes + more.bytes);
    }
  }

  private final Map<Holding, Loan> loans = new LinkedHashMap<>();
  private final Map<OwnerId, Sum> sums = new HashMap<>();
  private final LendersCredit credit;
  private long nextReviewMs = Long.MIN_VALUE;

  LoanUsage(LendersCredit credit) {
    this.credit = credit;
  }

  /** One member gets no more holdings than the {@code spare} ones that it leaves to others. */
  boolean hasRoomFor(OwnerId owner, int spare) {
    Sum sum = sums.get(owner);
    return sum == null || (sum.loans() < spare && sum.bytes() < MAX_BYTES_PER_OWNER);
  }

  void add(Holding holding, Identity lender, LoanMessage.Lend lend) {
    long bytes = Weight.of(lend.toBuilder().clearSubmission().build());
    loans.put(holding, new Loan(lender, bytes));
    sums.merge(lender.owner(), new Sum(1, bytes), Sum::plus);
  }

  /** A short loan is seldom renewed, and counts as a whole tick if it is. */
  void renewed(Holding holding, long nowMs) {
    Loan loan = loans.get(holding);
    if (loan != null && holding.node().outcome() == null && !holding.root.isResting()) {
      loan.workedMs = Math.max(Timings.TICK_MS, nowMs - holding.root.sinceMs());
    }
  }

  /** An orphan waits long to be adopted, and its lender is not to lend more meanwhile. */
  void chargeForOrphans(long nowMs) {
    if (nowMs >= nextReviewMs) {
      nextReviewMs = nowMs + Timings.TICK_MS;
      loans.forEach((holding, loan) -> {
        if (holding.root.isResting() && holding.claims.isEmpty() && !isFinished(holding)) {
          charge(holding, loan, UNNOTICED_MS);
        }
      });
    }
  }

  void released(Holding holding) {
    Loan loan = loans.get(holding);
    if (loan != null) {
      loan.isReleased = true;
    }
  }

  /** A loan that this peer has handed over or given back counts neither way. */
  void remove(Holding holding, boolean hasJobEnded) {
    Loan loan = loans.remove(holding);
    if (loan == null) {
      return;
    }
    sums.merge(loan.lender.owner(), new Sum(-1, -loan.bytes), Sum::plus);
    if (isFinished(holding)) {
      credit.in(holding.share.job).finished(loan.lender, loan.workedMs);
    } else if (loan.isReleased || hasJobEnded) {
      charge(holding, loan, 0);
    } else if (holding.root.isResting()) {
      charge(holding, loan, UNNOTICED_MS);
    }
  }

  /** Or the lender could finish it at once, with false hints for the parts that it borrows back. */
  private static boolean isFinished(Holding holding) {
    Node node = holding.node();
    return node.outcome() != null
        && (!node.isWanted() || node.evidence() instanceof Evidence.Sound);
  }

  private void charge(Holding holding, Loan loan, long sinceRenewalMs) {
    if (!loan.isCharged) {
      loan.isCharged = true;
      credit.in(holding.share.job).wasted(loan.lender, loan.workedMs + sinceRenewalMs);
    }
  }
}
