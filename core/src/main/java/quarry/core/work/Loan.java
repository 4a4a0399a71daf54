package quarry.core.work;

import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.wire.LoanMessage;
import quarry.wire.Outcome;
import quarry.wire.Progress;

/** A task in a thief's hands, as its lender sees it. */
final class Loan {
  final long ticket;
  final Node node;
  final PeerId thief;
  final long sinceMs;
  LoanMessage.Stage stage = LoanMessage.Stage.FIRST_STEP;
  Progress progress = Progress.getDefaultInstance();

  /**
   * Renewals sent since the thief last answered. Counted, not timed, so a sleep expires nothing.
   */
  int unanswered;

  /** How many "not held" answers to overlook, since a large task may still be on its way. */
  int doubtsLeft;

  /** How often its thief has been told to take a rival over. */
  int merges;

  /** Reports since it was given up for lost. They are acted on at powers of two. */
  int recalls;

  /** Whether the thief has ever said that it holds the task. */
  boolean confirmed;

  /** Whether it was made because an earlier thief was slow over the task's first step. */
  boolean backsUpAStep;

  /** Whether this peer made it because another was late. */
  boolean backup;

  /** Whether an earlier host made it. */
  boolean adopted;

  /** The thief, and the last outcome that it has given without a certificate. */
  @Nullable Hint hint;

  record Hint(OwnerId owner, Outcome outcome) {}

  Loan(long ticket, Node node, PeerId thief, long sinceMs) {
    this.sinceMs = sinceMs;
    this.ticket = ticket;
    this.node = node;
    this.thief = thief;
  }

  /** The thief has given a hint, and only keeps its proof in case that is wanted. */
  boolean isParked() {
    return node.is(Node.State.DONE) && !node.wanted;
  }

  LoanMessage.Ticket asTicket() {
    return LoanMessage.Ticket.newBuilder().setTicket(ticket).setHolder(thief.bytes()).build();
  }
}
