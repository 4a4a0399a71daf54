package quarry.core.loans;

import org.jspecify.annotations.Nullable;
import quarry.core.facts.Certified;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.wire.LoanMessage;

/** A task that can be lent, and what becomes of it. The calls come from its {@link TaskLoans}. */
public interface LendableTask {
  Job job();

  Hash taskId();

  LoanMessage.Terms terms();

  /** The task, and what a new holder should know of its job. */
  LoanMessage.Lend.Builder offer();

  /** Whether its holder may name a successor, and have this peer sign for loans of its parts. */
  default boolean mayBeLentOn() {
    return true;
  }

  /** Whether it has a hint, and its holder only keeps the proof in case that is wanted. */
  boolean isParked();

  /** How many ticks may pass between two renewals. */
  default int renewalTicks() {
    return 1;
  }

  BackupDeadline.Pace pace();

  /** Says, after each report, what a backup is worth. */
  void due(BackupDeadline.Due due);

  void hinted(Loan loan, LoanMessage.Result result);

  /** Takes a verified fact on the task, and says whether it could be used. */
  boolean certified(Loan loan, Certified fact, LoanMessage.Result result);

  /** Its last loan has ended with no result: given back, or else lost. */
  void vacated(Loan loan, LoanMessage.@Nullable GiveBack back);

  /** Nobody served a backup the task's payloads, and no other holder is past the first step. */
  void unserved();

  /** The peer has held the task up with a claim that proved false. */
  void misled(PeerId holder);
}
