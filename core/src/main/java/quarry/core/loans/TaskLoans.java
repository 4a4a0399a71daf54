package quarry.core.loans;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.FactStore;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Timings;
import quarry.wire.LoanMessage;
import quarry.wire.Outcome;

/**
 * All the loans of one task. Two peers may hold a task at any time, but two that have both spawned
 * would each grow its whole subtree, so the newer is told to take the older over.
 */
public final class TaskLoans {
  static final int MAX_LOANS = 3;

  private static final int MIN_TRIED = 4;
  private static final int MAX_REVIVALS = 4;
  private static final int BOUNCES = 3;
  private static final int MERGES_UNTIL_MISLED = 3;

  final LendableTask lent;

  /** Oldest first. */
  final List<Loan> loans = new ArrayList<>(1);

  /** Loans given up for lost. If the holder was only asleep, its work is still welcome. */
  final ArrayDeque<Loan> lost = new ArrayDeque<>(0);

  private final Lender lender;
  private final ArrayDeque<Long> tried = new ArrayDeque<>(1);

  private @Nullable PeerId predecessor;
  private long handedOverMs;

  /** When the task was first lent. */
  private long sinceMs;

  /** When the latest holder's time began. */
  private long placedMs;

  /** How long the step took that a holder says is being checked; negative if none has said so. */
  private long checkMs = -1;

  /** When a holder last ceased to have it. */
  private long vacatedMs;

  /** How often it has been lent while nobody had it. */
  private int freshLoans;

  private long checkedByMs = Long.MIN_VALUE;
  private long nextForgettingMs = Long.MIN_VALUE;
  private boolean hasHistory;

  /** The peer that is about to adopt these loans. */
  ByteString heir = ByteString.EMPTY;

  TaskLoans(Lender lender, LendableTask lent) {
    this.lender = lender;
    this.lent = lent;
    restart();
    vacatedMs = sinceMs;
  }

  public List<Loan> loans() {
    return Collections.unmodifiableList(loans);
  }

  public long sinceMs() {
    return sinceMs;
  }

  public long placedMs() {
    return placedMs;
  }

  /** Says whether the task's homes are worth reading. */
  public void setHasHistory(boolean hasHistory) {
    this.hasHistory = hasHistory;
  }

  /** Its holders are told so, or a stranger could claim them first. */
  public void bequeathTo(PeerId successor) {
    heir = successor.bytes();
  }

  public boolean isHeldBy(PeerId peer) {
    return loans.stream().anyMatch(loan -> loan.holder.equals(peer));
  }

  /** Whether it keeps coming back. Each new loan has a new deadline, which a liar could live on. */
  public boolean isBouncing() {
    return freshLoans >= BOUNCES;
  }

  /** Whether one more loan would push another out. */
  public boolean isFull() {
    return loans.size() == MAX_LOANS;
  }

  public boolean hasTried(PeerId peer) {
    return tried.contains(lender.standing.ownerOf(peer));
  }

  /** If so, word that it holds the task may still be on its way. */
  public boolean hasJustHandedOver(PeerId peer) {
    return peer.equals(predecessor) && lender.nowMs() - handedOverMs < Timings.TICK_MS;
  }

  /**
   * Whether a task that has given trouble, or is late, should go to someone else. On a small grid
   * every owner may have had a turn, so a refusal forgets the oldest: once a tick, or a liar could
   * ask until it is forgotten.
   */
  public boolean refuses(PeerId peer) {
    boolean refused = hasTried(peer);
    long nowMs = lender.nowMs();
    boolean isUnwanted = loans.isEmpty() && nowMs - vacatedMs >= Timings.LASTING_MS;
    if (refused && (tried.size() > 1 || isUnwanted) && nowMs >= nextForgettingMs) {
      nextForgettingMs = nowMs + Timings.TICK_MS;
      tried.removeFirst();
    }
    return refused || isHeldBy(peer);
  }

  /**
   * Lends the task, or backs it up. {@code lostLoans} are taken over too, if they are still held.
   */
  public void lend(PeerId holder, List<LoanMessage.Ticket> lostLoans) {
    boolean backup = !loans.isEmpty();
    freshLoans += backup ? 0 : 1;
    lender.count(backup ? "loans_backups" : "loans_made");
    Loan loan = open(holder);
    loan.backup = backup;
    loan.progress = loans.getFirst().progress;
    loan.doubtsLeft = 1;
    loan.skipsTick = !backup && lender.hasManyLoans() && !lent.taskId().equals(lent.job().rootId());
    restartFor(holder);
    offer(loan, lent.offer().addAllEarlier(lostLoans));
  }

  /** Becomes a lender of a task that another peer lent. Its deadline stays as it was. */
  public void adopt(FactStore.Holder holder, boolean kept) {
    if (loans.isEmpty() && tried.isEmpty()) {
      sinceMs = holder.sinceMs();
      placedMs = holder.placedMs();
    }
    lender.count("loans_adopted");
    Loan loan = open(holder.peer());
    loan.adopted = true;
    loan.kept = kept;
    loan.hint = holder.hint();
    // A keeper may hear of a loan before its holder does.
    loan.doubtsLeft = lent.taskId().equals(lent.job().rootId()) ? 1 : 0;
  }

  /** Gives a new holder a deadline of its own. */
  public void restartFor(PeerId holder) {
    placedMs = lender.nowMs();
    if (tried.size() >= Math.max(MIN_TRIED, lent.job().collusion() + 1)) {
      tried.removeFirst();
    }
    tried.add(lender.standing.ownerOf(holder));
    lent.due(BackupDeadline.Due.NOTHING);
  }

  /** It has no deadline while its hint is enough. Ledgers pass on when that began. */
  public void park() {
    placedMs = lender.nowMs();
  }

  /** A parked task is needed after all, and its time starts now. */
  public void restart() {
    sinceMs = lender.nowMs();
    placedMs = sinceMs;
  }

  /** Tells the holders its terms at once, and gives up on those that are known to be gone. */
  public void press() {
    for (Loan loan : List.copyOf(loans)) {
      if (!lent.isParked() && lender.standing.isGone(lent.job(), loan.holder)) {
        lose(loan);
      } else {
        loan.unanswered = 0;
        lender.renewSoon(loan);
      }
    }
  }

  /** Has the newest holder take the others over. */
  public void merge() {
    if (loans.size() > 1) {
      offer(loans.getLast(), lent.offer().setMerging(true));
    }
  }

  /** Has the newest holder take over another lender's loan of the task. */
  public void mergeWith(LoanMessage.Ticket rival) {
    if (!isHeldBy(PeerId.from(rival.getHolder())) && !loans.isEmpty()) {
      lender.count("loans_rivals_named");
      offer(loans.getLast(), lent.offer().setMerging(true).setAfterSplit(true).addEarlier(rival));
    }
  }

  /** Ends a loan, and leaves another peer the time to show its ticket. */
  public void releaseAfter(Loan loan, long delayMs) {
    remove(loan);
    lender.releaseAfter(loan, delayMs);
  }

  /** A run has won, with this outcome if that is known. */
  public void overtakenBy(@Nullable Outcome outcome) {
    Stream.concat(loans.stream(), lost.stream())
        .forEach(it -> it.isOvertaken |= outcome == null || !outcome.equals(it.hint));
  }

  /** Ends every loan but this one. */
  public void keepOnly(Loan winner) {
    noteOutrun(winner);
    for (Loan other : List.copyOf(loans)) {
      if (other != winner) {
        remove(other);
        lender.release(other, false);
      }
    }
  }

  /** Ends every loan. {@code handedOn} says that another lender will adopt them. */
  public void close(boolean handedOn) {
    for (Loan loan : List.copyOf(loans)) {
      remove(loan);
      lender.release(loan, handedOn);
    }
    lost.forEach(loan -> lender.forget(loan, handedOn));
    lost.clear();
  }

  /** Gives all its holders up, though they may still be at work. */
  public void takeBack() {
    List.copyOf(loans).forEach(this::giveUp);
  }

  void lose(Loan loan) {
    if (loans.contains(loan)) {
      // An inherited loan that its holder had already finished or passed on is no loss.
      lender.count(loan.adopted && !loan.confirmed ? "loans_stale" : "loans_lost");
      giveUp(loan);
    }
  }

  private void giveUp(Loan loan) {
    remove(loan);
    lender.remember(loan);
    lost.add(loan);
    if (lost.size() > MAX_LOANS) {
      lender.forget(lost.removeFirst(), true);
    }
    if (loans.isEmpty()) {
      lent.vacated(loan, null);
    }
  }

  void reported(Loan loan, LoanMessage.Stage stage) {
    // A check takes as long as the step that this peer watched. Only the first such word counts.
    if (stage == LoanMessage.Stage.CHECKING && checkMs < 0 && !loan.hasSpawned()) {
      checkMs = Math.min(lender.nowMs() - loan.sinceMs, Timings.LONGEST_STEP_MS);
      placedMs = Math.min(placedMs + checkMs, lender.nowMs());
    } else if (stage == LoanMessage.Stage.CHECKING && checkMs < 0) {
      // Its parts are done, so a backup has nothing to take over until their last checks are late.
      checkMs = 0;
      // Each step has f checks, so the queues at the checkers grow with f.
      int checks = Math.max(1, lent.job().collusion());
      checkedByMs = lender.nowMs() + checks * BackupDeadline.ofStep(lent.pace().stepMs());
    }
    boolean wasFirst = isInFirstStep();
    if (stage == LoanMessage.Stage.SPAWNED || stage == LoanMessage.Stage.CHECKING) {
      loan.stage = stage;
      // The first past the step wins. An older run stays, in case the newer holder lies.
      for (Loan later : List.copyOf(loans.subList(loans.indexOf(loan) + 1, loans.size()))) {
        if (wasFirst && later.backup) {
          later.isOvertaken = true;
          remove(later);
          lender.release(later, false);
        }
      }
    }
    review();
  }

  /** A holder that was given up for lost is still at work. It is older than any other. */
  void revive(Loan loan) {
    lost.remove(loan);
    // Each loss starts the task anew, which a holder could otherwise bring about at will.
    if (!isFull() && !isHeldBy(loan.holder) && loan.revivals++ < MAX_REVIVALS) {
      loans.addFirst(loan);
      lender.add(loan);
      lender.count("loans_revived");
    } else {
      lender.forget(loan, true);
    }
  }

  void givenBack(Loan loan, LoanMessage.GiveBack back) {
    PeerId successor = back.getSuccessor().isEmpty() ? null : PeerId.from(back.getSuccessor());
    remove(loan);
    if (successor != null) {
      predecessor = loan.holder;
      handedOverMs = lender.nowMs();
    }
    if (!loans.isEmpty()) {
      // It may need longer than a step to take the ledger in, and would pass none of that on.
      loans.stream()
          .filter(it -> it.holder.equals(successor) && it.sinceMs >= loan.sinceMs)
          .filter(it -> it.stage == LoanMessage.Stage.FIRST_STEP)
          .forEach(it -> it.stage = LoanMessage.Stage.SPAWNED);
      if (loan.backup
          && back.getLacksPayloads()
          && back.getTrouble().isEmpty()
          && isInFirstStep()) {
        lent.unserved();
      }
      return;
    } else if (successor == null || !lent.mayBeLentOn()) {
      lent.vacated(loan, back);
      return;
    }
    // No move calls a backup off, or accomplices could pass a task round for ever.
    Loan moved = open(successor);
    moved.adopted = true;
    moved.kept = loan.kept;
    moved.progress = loan.progress;
    moved.doubtsLeft = 1;
    moved.stage = LoanMessage.Stage.SPAWNED;
  }

  /** An honest holder hands a spawned task over, and corrects a hint before a backup does. */
  void noteOutrun(Loan winner) {
    overtakenBy(winner.hint);
    for (Loan other : List.copyOf(loans)) {
      if (winner.backup
          && other.sinceMs < winner.sinceMs
          && (other.hint == null ? other.hasSpawned() : !other.hint.equals(winner.hint))) {
        lent.misled(other.holder);
      }
    }
  }

  /** Says what a backup is worth, by the latest reports. */
  private void review() {
    int runs = (int) loans.stream().filter(loan -> loan.kept || !loan.hasSpawned()).count();
    BackupDeadline.Pace pace = lent.pace();
    // A long check first waits for other long steps to end, and so would that of a second run.
    long stepMs =
        Math.max(pace.stepMs(), checkMs) * (1000 * checkMs < Timings.LONG_CHECK_MICROS ? 1 : 2);
    BackupDeadline.Pace withCheck =
        new BackupDeadline.Pace(stepMs, pace.attainedMicros(), pace.staggerMs());
    lent.due(
        lent.isParked() || lender.nowMs() < checkedByMs || isShownLong()
            ? BackupDeadline.Due.NOTHING
            : due(withCheck, runs));
  }

  /**
   * Whether its step has outlasted any usual one, and more members are at work on it than may lie.
   * One more run could then only outdo slow machines, which is worth a core far more seldom.
   */
  public boolean isShownLong() {
    // A check may first wait for another such step to end.
    int steps = loans.stream().anyMatch(Loan::isChecking) ? 3 : 1;
    return placedMs - sinceMs >= Timings.LONGEST_STEP_MS
        && lender.nowMs() - placedMs < steps * Timings.STEP_LIMIT_MS
        && loans.stream()
                .filter(Loan::isAtWorkOnStep)
                .map(loan -> lender.standing.ownerOf(loan.holder))
                .distinct()
                .count()
            > Math.max(1, lent.job().collusion());
  }

  void tick(boolean mayMerge) {
    if (lent.isParked()) {
      return;
    }
    // A new loan is not judged before its holder has had the chance to report.
    if (loans.stream().anyMatch(loan -> loan.adopted || loan.confirmed || loan.unanswered > 1)) {
      review();
    }
    Loan newest = loans.getLast();
    Loan older = loans.stream().filter(Loan::hasSpawned).findFirst().orElse(newest);
    if (mayMerge && newest.hasSpawned() && older != newest) {
      lender.count("loans_merged");
      merge();
      if (++newest.merges == MERGES_UNTIL_MISLED && newest.backup) {
        lent.misled(older.holder);
      }
    }
  }

  /** Whether any lender of this pace could have found a backup due by now. */
  public boolean isLate(BackupDeadline.Pace pace) {
    return due(pace, 0) != BackupDeadline.Due.NOTHING;
  }

  private BackupDeadline.Due due(BackupDeadline.Pace pace, int runs) {
    return BackupDeadline.of(
        pace, placedMs - sinceMs, lender.nowMs() - placedMs, runs, isInFirstStep());
  }

  private boolean isInFirstStep() {
    return loans.stream().allMatch(it -> it.stage == LoanMessage.Stage.FIRST_STEP);
  }

  boolean remove(Loan loan) {
    lender.remove(loan);
    vacatedMs = lender.nowMs();
    nextForgettingMs = Math.max(nextForgettingMs, vacatedMs + Timings.TICK_MS);
    return loans.remove(loan);
  }

  private Loan open(PeerId holder) {
    if (isFull()) {
      // The oldest is the nearest to its end if the step is just long.
      Loan displaced = loans.get(1).isChecking() ? loans.getLast() : loans.get(1);
      remove(displaced);
      lender.release(displaced, displaced.hasSpawned());
    }
    Loan loan = new Loan(lender.newTicket(), this, holder, lender.nowMs());
    loans.add(loan);
    lender.add(loan);
    return loan;
  }

  private void offer(Loan loan, LoanMessage.Lend.Builder lend) {
    lend.setTicket(loan.ticket).setSubmission(lent.job().submission()).setTerms(lent.terms());
    if (loan.skipsTick) {
      lend.getTermsBuilder().setRenewalTicks(2);
    }
    loans.stream()
        .filter(other -> other != loan)
        .forEach(other -> lend.addEarlier(other.asTicket()));
    if (hasHistory || lend.getEarlierCount() > 0) {
      lend.setAgeMs(1 + lender.nowMs() - sinceMs);
    }
    lender.send(loan.holder, LoanMessage.newBuilder().setLend(lend));
  }
}
