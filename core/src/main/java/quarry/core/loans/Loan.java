package quarry.core.loans;

import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Timings;
import quarry.model.Hash;
import quarry.wire.LoanMessage;
import quarry.wire.Outcome;
import quarry.wire.Progress;

/** A task in one holder's hands, as its lender sees it. */
public final class Loan {
  final long ticket;
  final TaskLoans lending;
  final PeerId holder;
  final long sinceMs;
  LoanMessage.Stage stage = LoanMessage.Stage.FIRST_STEP;
  Progress progress = Progress.getDefaultInstance();

  /** Renewals sent since the holder last answered. */
  int unanswered;

  /** How many "not held" answers to overlook, since the task may still be on its way. */
  int doubtsLeft;

  /** How often its holder has been told to take the others over. */
  int merges;

  /** How often it has been given up for lost, and then taken up again. */
  int revivals;

  /** Whether the holder has ever said that it holds the task. */
  boolean confirmed;

  /** What its last renewal said of the next, and the ticks since. */
  int renewalTicks;

  int quietTicks;

  /** Whether the next tick passes it over, as it is new and its lender has many. */
  boolean skipsTick;

  /** Whether this peer made it because another was late. */
  boolean backup;

  /** Whether another peer made it. */
  boolean adopted;

  /** Whether its holder kept it at a hand-over, and so has been late once already. */
  boolean kept;

  /**
   * The last outcome that the holder has given without a certificate, unless that was too large.
   */
  @Nullable Outcome hint;

  /** Whether another run has won, which is not known to agree with this one. */
  boolean isOvertaken;

  private @Nullable Subloans subloans;

  Loan(long ticket, TaskLoans lending, PeerId holder, long sinceMs) {
    this.ticket = ticket;
    this.lending = lending;
    this.holder = holder;
    this.sinceMs = sinceMs;
  }

  public PeerId holder() {
    return holder;
  }

  public LendableTask task() {
    return lending.lent;
  }

  /** Counts a loan that its holder has made in turn, and says whether to countersign that. */
  public boolean admitsSubloan(Hash taskId, PeerId subholder, long nowMs) {
    subloans = subloans == null ? new Subloans() : subloans;
    return subloans.admit(taskId, subholder, nowMs);
  }

  public long sinceMs() {
    return sinceMs;
  }

  /** What its holder last reported. */
  public Progress progress() {
    return progress;
  }

  public boolean isConfirmed() {
    return confirmed;
  }

  public boolean isSilent() {
    return unanswered > 1;
  }

  /** About how long its holder has not answered. */
  public long silentMs() {
    return isSilent() ? unanswered * Timings.TICK_MS : 0;
  }

  public boolean isChecking() {
    return stage == LoanMessage.Stage.CHECKING;
  }

  /** Whether its first step has a core, or was long and is being checked, as far as is known. */
  boolean isAtWorkOnStep() {
    // A backup has the older holder's figures, until it has done a task itself.
    boolean isAtWork =
        isChecking()
            ? progress.getLongestStepMicros() >= 1000 * Timings.LONGEST_STEP_MS
            : progress.getRunning() > 0 || progress.getTasksDone() > 0;
    return !isSilent() && !hasSpawned() && (isAtWork || !confirmed);
  }

  public boolean isKept() {
    return kept;
  }

  public boolean isAdopted() {
    return adopted;
  }

  /** Whether the task's homes may have work of this holder or an earlier one, whatever it says. */
  public boolean mayHaveLedgers() {
    return backup || adopted || hasSpawned();
  }

  /** What lets another peer take it over. */
  public LoanMessage.Ticket asTicket() {
    return LoanMessage.Ticket.newBuilder()
        .setTicket(ticket)
        .setHolder(holder.bytes())
        .setSpent(kept)
        .build();
  }

  public boolean hasSpawned() {
    return stage == LoanMessage.Stage.SPAWNED;
  }
}
