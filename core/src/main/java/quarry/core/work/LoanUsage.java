package quarry.core.work;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.model.Weight;
import quarry.wire.LoanMessage;

/** What each member's loans take of this peer's room. */
final class LoanUsage {
  private static final long MAX_BYTES_PER_OWNER = 64 << 20;

  private record Loan(OwnerId lender, long bytes) {}

  private record Sum(int loans, long bytes) {
    @Nullable Sum plus(Sum more) {
      return loans + more.loans == 0 ? null : new Sum(loans + more.loans, bytes + more.bytes);
    }
  }

  private final Map<Holding, Loan> loans = new HashMap<>();
  private final Map<OwnerId, Sum> sums = new HashMap<>();

  /** One member gets no more holdings than the {@code spare} ones that it leaves to others. */
  boolean hasRoomFor(OwnerId owner, int spare) {
    Sum sum = sums.get(owner);
    return sum == null || (sum.loans() < spare && sum.bytes() < MAX_BYTES_PER_OWNER);
  }

  void add(Holding holding, Identity lender, LoanMessage.Lend lend) {
    long bytes = Weight.of(lend.toBuilder().clearSubmission().build());
    loans.put(holding, new Loan(lender.owner(), bytes));
    sums.merge(lender.owner(), new Sum(1, bytes), Sum::plus);
  }

  void remove(Holding holding) {
    Loan loan = loans.remove(holding);
    if (loan != null) {
      sums.merge(loan.lender(), new Sum(-1, -loan.bytes()), Sum::plus);
    }
  }
}
