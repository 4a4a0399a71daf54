package quarry.core.loans;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.facts.Certified;
import quarry.core.facts.Hints;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Invariant;
import quarry.core.kernel.Reasons;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Eligibility;
import quarry.model.Malformed;
import quarry.wire.LoanMessage;
import quarry.wire.Outcome;
import quarry.wire.Progress;

/** This peer as a lender: it renews all its loans, and passes their holders' answers on. */
public final class Lender {
  private static final int MAX_PROGRESS_BYTES = 16 << 10;
  private static final int MAX_PARTS = 64;

  /** Renewing so many takes this peer's thread a tenth of a tick, while a round may be waiting. */
  private static final int MANY_LOANS = 64;

  final Eligibility standing;
  private final Env env;
  private final Map<Long, Loan> loans = new LinkedHashMap<>();
  private final Map<Long, Loan> lost = new HashMap<>();

  /**
   * Lost loans whose tasks are not needed, and whether each was overtaken, so that a holder that
   * wakes can be told so.
   */
  private final Lru<Long, Boolean> needless = new Lru<>(1024);

  /** Finished loans, whose holders keep their results until this peer's homes have them. */
  private final List<Loan> repaid = new ArrayList<>();

  private final Set<Loan> toRenew = new LinkedHashSet<>();
  private long ticks;

  public Lender(Env env, Eligibility standing) {
    this.env = env;
    this.standing = standing;
    env.monitor().watchInvariants(this::checkInvariants, () -> loans.size() + lost.size());
  }

  public TaskLoans lending(LendableTask lent) {
    return new TaskLoans(this, lent);
  }

  public boolean isIdle() {
    return loans.isEmpty() && repaid.isEmpty();
  }

  /** The tickets of the loans that the peer has not yet said that it holds. */
  public LongStream unconfirmedAt(PeerId holder) {
    return loans.values().stream()
        .filter(loan -> !loan.confirmed && loan.holder.equals(holder))
        .mapToLong(loan -> loan.ticket);
  }

  /** The open loan with this ticket. */
  public @Nullable Loan loanOf(long ticket) {
    return loans.get(ticket);
  }

  public static boolean areAllHeld(LoanMessage.Report report) {
    for (LoanMessage.Report.Entry entry : report.getEntriesList()) {
      if (entry.getStage() == LoanMessage.Stage.NOT_HELD) {
        return false;
      }
    }
    return true;
  }

  public void reported(Identity from, LoanMessage.Report report) {
    for (LoanMessage.Report.Entry entry : report.getEntriesList()) {
      boolean held = entry.getStage() != LoanMessage.Stage.NOT_HELD;
      Loan loan = find(from, entry.getTicket(), held);
      if (loan != null && held) {
        loan.lending.reported(loan, entry.getStage());
        heard(loan, entry.getProgress());
      } else if (loan != null && loan.doubtsLeft-- <= 0 && !loan.lending.lent.isParked()) {
        loan.lending.lose(loan);
      }
    }
  }

  public void returned(Identity from, LoanMessage.Result result) {
    Loan loan = find(from, result.getTicket(), true);
    if (loan == null) {
      return;
    }
    Progress before = loan.progress;
    heard(loan, result.getProgress());
    // A backup that finds the outcome at a home knows little of what that cost.
    loan.progress =
        before.getCpuMicros() > loan.progress.getCpuMicros() && loan.backup
            ? before
            : loan.progress;
    if (result.hasCertified()) {
      judge(from, loan, result);
    } else if (result.hasHint()) {

      Outcome hint = result.getHint().getOutcome();
      loan.hint = result.getHint().hasOutcome() && Hints.isSafe(hint) ? hint : null;
      if (result.getChecking()) {
        loan.lending.reported(loan, LoanMessage.Stage.CHECKING);
      }
      loan.lending.lent.hinted(loan, result);
    }
  }

  public void givenBack(Identity from, LoanMessage.GiveBack back) {
    Loan loan = find(from, back.getTicket(), false);
    if (loan != null) {
      loan.lending.givenBack(loan, back);
    }
  }

  /** One broken link is not a death: the holder gets one more renewal to answer. */
  public void unreachable(PeerId peer) {
    for (Loan loan : List.copyOf(loans.values())) {
      if (!loan.holder.equals(peer) || loan.lending.lent.isParked()) {
        continue;
      }
      if (loan.unanswered >= Timings.LOST_TICKS - 1) {
        loan.lending.lose(loan);
      } else {
        loan.unanswered = Timings.LOST_TICKS - 1;
        renewSoon(loan);
      }
    }
  }

  /** Runs after the tick's deposits have gone to their homes. */
  public void tick() {
    Map<PeerId, LoanMessage.Release.Builder> releases = new LinkedHashMap<>();
    for (Loan loan : repaid) {
      releases
          .computeIfAbsent(loan.holder, _ -> LoanMessage.Release.newBuilder())
          .addTickets(loan.ticket);
    }
    repaid.clear();
    releases.forEach((to, release) -> send(to, LoanMessage.newBuilder().setRelease(release)));
    ticks++;
    for (Loan loan : List.copyOf(loans.values())) {
      LendableTask lent = loan.lending.lent;
      boolean gone = standing.isGone(lent.job(), loan.holder);
      if (lent.isParked()) {
        if (ticks % Timings.PARKED_RENEWAL_TICKS == 0 && !gone) {
          renewSoon(loan);
        }
      } else if (gone || loan.unanswered >= Timings.LOST_TICKS) {
        loan.lending.lose(loan);
      } else if (loan.skipsTick) {
        loan.skipsTick = false;
      } else if (!loan.confirmed
          || loan.unanswered > 0
          || ++loan.quietTicks >= Math.min(loan.renewalTicks, lent.renewalTicks())) {
        loan.unanswered++;
        renewSoon(loan);
      }
    }
    for (Loan loan : List.copyOf(loans.values())) {
      if (loans.containsKey(loan.ticket) && loan == loan.lending.loans.getFirst()) {
        loan.lending.tick(ticks % Timings.MERGE_TICKS == 0);
      }
    }
  }

  /** Sends the renewals that the event has called for, in one message to each holder. */
  public void flush() {
    if (toRenew.isEmpty()) {
      return;
    }
    Map<PeerId, LoanMessage.Renew.Builder> byHolder = new LinkedHashMap<>();
    for (Loan loan : toRenew) {
      LendableTask lent = loan.lending.lent;
      LoanMessage.Terms terms = lent.terms();
      loan.renewalTicks = terms.getRenewalTicks();
      loan.quietTicks = 0;
      byHolder
          .computeIfAbsent(loan.holder, _ -> LoanMessage.Renew.newBuilder())
          .addEntriesBuilder()
          .setTicket(loan.ticket)
          .setJob(lent.job().id().a())
          .setTaskId(lent.taskId().bytes())
          .setTerms(terms);
    }
    toRenew.clear();
    byHolder.forEach((holder, renew) -> send(holder, LoanMessage.newBuilder().setRenew(renew)));
  }

  boolean hasManyLoans() {
    return loans.size() >= MANY_LOANS;
  }

  void add(Loan loan) {
    loans.put(loan.ticket, loan);
    lost.remove(loan.ticket);
  }

  void remove(Loan loan) {
    loans.remove(loan.ticket);
    toRenew.remove(loan);
  }

  void remember(Loan gone) {
    lost.put(gone.ticket, gone);
  }

  void forget(Loan gone, boolean stillNeeded) {
    lost.remove(gone.ticket);
    if (!stillNeeded) {
      needless.put(gone.ticket, gone.isOvertaken);
    }
  }

  void release(Loan loan, boolean handedOn) {
    forget(loan, handedOn);
    var release = LoanMessage.Release.newBuilder().addTickets(loan.ticket).setHandedOn(handedOn);
    release.setOvertaken(loan.isOvertaken);
    send(loan.holder, LoanMessage.newBuilder().setRelease(release.setHeir(loan.lending.heir)));
  }

  void releaseAfter(Loan loan, long delayMs) {
    env.clock().after(delayMs, () -> release(loan, false));
  }

  void renewSoon(Loan loan) {
    if (loans.containsKey(loan.ticket)) {
      toRenew.add(loan);
    }
  }

  long newTicket() {
    return env.random().nextLong();
  }

  long nowMs() {
    return env.clock().nowMs();
  }

  void count(String name) {
    env.monitor().count(name, 1);
  }

  void send(PeerId to, LoanMessage.Builder message) {
    WorkMessages.send(env, to, message);
  }

  /** The open loan with this ticket. One that was lost opens again if its holder is at work. */
  private @Nullable Loan find(Identity from, long ticket, boolean atWork) {
    Loan gone = atWork ? lost.get(ticket) : null;
    if (gone != null
        && gone.holder.equals(from.peer())
        && standing.reliesOn(gone.lending.lent.job(), from)) {
      gone.lending.revive(gone);
    }
    Loan loan = loans.get(ticket);
    if (loan == null && atWork && needless.containsKey(ticket)) {
      var release = LoanMessage.Release.newBuilder().addTickets(ticket);
      release.setOvertaken(needless.getOrDefault(ticket, false));
      send(from.peer(), LoanMessage.newBuilder().setRelease(release));
    }
    return loan != null && loan.holder.equals(from.peer()) ? loan : null;
  }

  private static void heard(Loan loan, Progress progress) {

    loan.unanswered = 0;
    loan.doubtsLeft = 0;
    loan.confirmed = true;
    // A holder that has just taken over knows of no progress until it has read the old ledger.
    if (progress.getTasksDone() > 0 || loan.progress.getTasksDone() == 0) {
      loan.progress = cutDown(progress);
    }
  }

  /** An honest holder passes on what those below it say, so too much is no fault of its own. */
  private static Progress cutDown(Progress progress) {
    Progress.Builder kept =
        progress.toBuilder()
            .setWaitReason(Reasons.clipped(progress.getWaitReason()))
            .setStall(Reasons.clipped(progress.getStall()));
    return progress.getSerializedSize() <= MAX_PROGRESS_BYTES && countParts(progress) <= MAX_PARTS
        ? kept.build()
        : kept.clearParts().clearBest().build();
  }

  private static int countParts(Progress progress) {
    int count = progress.getPartsCount();
    for (Progress.Part part : progress.getPartsList()) {
      count += countParts(part.getProgress());
    }
    return count;
  }

  private void judge(Identity from, Loan loan, LoanMessage.Result result) {
    TaskLoans lending = loan.lending;
    Certified fact;
    try {
      fact = Certified.verify(lending.lent.job(), result.getCertified(), env.trust().signatures());
      Malformed.unless(fact.taskId().equals(lending.lent.taskId()), "a result is another task's");
    } catch (Malformed e) {
      standing.distrust(from.owner());
      lending.lose(loan);
      throw e;
    }
    loan.hint = fact.fact().getOutcome();
    if (fact.fact().hasOutcome()) {
      lending.noteOutrun(loan);
    }
    // It leaves first, so that closing the others does not release it too soon.
    lending.remove(loan);
    if (lending.lent.certified(loan, fact, result)) {
      repaid.add(loan);
    } else {
      release(loan, false);
      if (lending.loans.isEmpty()) {
        lending.lent.vacated(loan, LoanMessage.GiveBack.getDefaultInstance());
      }
    }
  }

  private void checkInvariants() {
    for (Loan loan : loans.values()) {
      Invariant.holds(loan.lending.loans.contains(loan), "a loan that is renewed has a task");
      Invariant.holds(!lost.containsKey(loan.ticket), "no loan is both open and lost");
    }
    for (Loan loan : lost.values()) {
      Invariant.holds(loan.lending.lost.contains(loan), "a lost loan goes with its task");
    }
  }
}
