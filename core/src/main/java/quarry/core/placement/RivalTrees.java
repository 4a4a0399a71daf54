package quarry.core.placement;

import java.util.List;
import quarry.core.facts.FactStore;
import quarry.core.graph.Node;
import quarry.core.kernel.Timings;
import quarry.core.loans.Loan;
import quarry.core.loans.TaskLoans;
import quarry.wire.LoanMessage;

/**
 * Unites two trees of loans that have grown below one task, as on the two sides of a split. A task
 * that is open in one and lent in the other is taken over here, where both ledgers then meet.
 */
final class RivalTrees {
  static final boolean ON = !Boolean.getBoolean("nomerge");
  private final Placement placement;
  private final JobContext jobContext;
  private long untilMs = Long.MIN_VALUE;

  RivalTrees(Placement placement) {
    this.placement = placement;
    jobContext = placement.jobContext;
  }

  /** A lender has told this peer to take another holder over. */
  void begin() {
    untilMs = jobContext.nowMs() + Timings.LATE_NEWS_MS;
  }

  /** Says whether the node's holders are being taken over. */
  boolean unite(Node node, FactStore.Known known) {
    if (!ON || jobContext.nowMs() >= untilMs || node.isRoot() || known.hasOutcome() || node.outcome() != null) {
      return false;
    }
    Place place = placement.placeOf(node);
    boolean isOpen = node.isOpen() || known.fact() != null || (known.cut() != null && known.holders().isEmpty());
    if (!isOpen || (place != null && (node.isOpen() || place.state == Place.State.RUNNING || place.state == Place.State.FETCHING))) {
      return false;
    }
    TaskLoans lending = (place == null ? new Place(placement, node, 0) : place).loans.lending();
    for (FactStore.Holder holder : known.holders()) {
      if (holder.title() == FactStore.Title.LENT
          && !lending.isHeldBy(holder.peer())
          && !holder.peer().equals(jobContext.env().self().peer())
          && !jobContext.suspects().bars(holder.peer())
          && !jobContext.services().standing().isGone(jobContext.job(), holder.peer())) {
        lending.adopt(holder, false);
      }
    }
    if (lending.loans().isEmpty()) {
      return false;
    }
    known.holders().clear();
    jobContext.env().monitor().count(place == null ? "loans_united_a" : "loans_united_b", 1);
    // A holder must know the ticket before it is shown.
    lending.press();
    jobContext.services().lender().flush();
    List<LoanMessage.Ticket> tickets = lending.loans().stream().map(Loan::asTicket).toList();
    if (place != null) {
      place.become(Place.State.READING);
    }
    begin();
    placement.recovery.read(node, tickets, jobContext.nowMs() - lending.sinceMs());
    lending.close(true);
    return true;
  }
}
