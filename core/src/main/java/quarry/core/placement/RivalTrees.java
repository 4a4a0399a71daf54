package quarry.core.placement;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import quarry.core.facts.FactStore;
import quarry.core.graph.Node;
import quarry.core.identity.PeerId;
import quarry.core.loans.Loan;
import quarry.core.loans.TaskLoans;
import quarry.model.Hash;
import quarry.wire.LoanMessage;
import quarry.wire.Vertex;

/**
 * Unites the trees of loans that the two sides of a split have grown below one task. Where a task
 * is open in one tree and lent in the other, this peer takes its holders over, so that both ledgers
 * meet here. Where it is lent in both, {@link TaskLoans} merges its holders. See journal/splits.md.
 */
final class RivalTrees {
  /** Any lender can say that there was a split, so that word has an end and a budget. */
  private static final long LASTS_MS = 30_000;

  private static final int MAX_TASKS = 256;

  private final JobContext jobContext;
  private final Set<Hash> united = new HashSet<>(0);
  private long untilMs = Long.MIN_VALUE;

  RivalTrees(JobContext jobContext) {
    this.jobContext = jobContext;
  }

  void begin() {
    if (!areMeeting()) {
      untilMs = jobContext.nowMs() + LASTS_MS;
      united.clear();
    }
  }

  boolean areMeeting() {
    return jobContext.nowMs() < untilMs;
  }

  /** Whether the task is open in one of two trees that are meeting, and is yet to be united. */
  boolean mayUnite(Node node) {
    FactStore.Known known = areMeeting() ? jobContext.store().peek(node.id()) : null;
    return known != null
        && isOpenInEither(node, known)
        && !node.isRoot()
        && node.outcome() == null
        && node.kind() != Vertex.Kind.CHECK
        && !node.task().getSeat()
        && united.size() < MAX_TASKS
        && !united.contains(node.id());
  }

  /** Has {@code read} show their tickets to the holders in both trees. False if there are none. */
  boolean takeOver(Node node, TaskLoans lending, Consumer<List<LoanMessage.Ticket>> read) {
    if (lending.loans().stream().anyMatch(it -> it.isChecking() || isGone(it.holder()))) {
      return false;
    }
    FactStore.Known known = Objects.requireNonNull(jobContext.store().peek(node.id()));
    for (FactStore.Holder holder : known.holders()) {
      if (holder.title() == FactStore.Title.LENT
          && !lending.isHeldBy(holder.peer())
          && isRival(holder.peer())) {
        lending.adopt(holder, false);
      }
    }
    if (lending.loans().isEmpty()) {
      return false;
    }
    united.add(node.id());
    known.holders().clear();
    jobContext.env().monitor().count("loans_united", 1);
    // A holder must learn its ticket before that is shown, and be released only after.
    lending.press();
    jobContext.services().lender().flush();
    read.accept(lending.loans().stream().map(Loan::asTicket).toList());
    lending.close(true);
    return true;
  }

  /** A ledger may give the cut of a task that is lent, too. */
  private static boolean isOpenInEither(Node node, FactStore.Known known) {
    return !known.hasOutcome()
        && (node.isOpen()
            || known.fact() != null
            || (known.cut() != null && known.holders().isEmpty()));
  }

  private boolean isRival(PeerId peer) {
    return !peer.equals(jobContext.env().self().peer())
        && !jobContext.suspects().bars(peer)
        && !isGone(peer);
  }

  private boolean isGone(PeerId peer) {
    return jobContext.services().standing().isGone(jobContext.job(), peer);
  }
}
