package quarry.core.work;

import java.util.List;
import java.util.Objects;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.work.Node.State;
import quarry.model.Malformed;
import quarry.wire.LoanMessage;
import quarry.wire.Progress;

/** What a lender makes of its thieves' reports, results and returned loans. */
final class Replies {
  private static final int MAX_PROGRESS_BYTES = 16 << 10;

  private final Host host;

  Replies(Host host) {
    this.host = host;
  }

  void receive(Identity from, LoanMessage message) {
    switch (message.getKindCase()) {
      case REPORT -> message.getReport().getEntriesList().forEach(entry -> reported(from, entry));
      case RESULT -> result(from, message.getResult());
      default -> givenBack(from, message.getGiveBack());
    }
  }

  private void reported(Identity from, LoanMessage.Report.Entry entry) {
    Loan loan = host.lender.findOpen(from, entry.getTicket());
    if (loan == null) {
      Loan gone = host.lender.findLost(from, entry.getTicket());
      if (gone != null && entry.getStage() != LoanMessage.Stage.NOT_HELD) {
        host.lender.recall(gone);
      }
    } else if (entry.getStage() == LoanMessage.Stage.NOT_HELD) {
      if (loan.doubtsLeft-- <= 0 && !loan.isParked()) {
        host.lender.lose(loan);
      }
    } else {
      heard(loan, entry.getProgress());
      boolean spawned =
          loan.stage == LoanMessage.Stage.FIRST_STEP && entry.getStage() != loan.stage;
      if (entry.getStage() == LoanMessage.Stage.CHECKING && !loan.isParked()) {
        Objects.requireNonNull(loan.node.lending).heardChecking(loan, host.nowMs());
        host.backups.review(loan.node, host.nowMs());
      }
      if (entry.getStage() != LoanMessage.Stage.FIRST_STEP) {
        loan.stage = entry.getStage();
      }
      // The first of several to get past the step wins, or each would grow the whole subtree.
      if (spawned) {
        List<Loan> rivals = loan.node.loans();
        rivals.subList(rivals.indexOf(loan) + 1, rivals.size()).stream()
            .filter(later -> later.stage == LoanMessage.Stage.FIRST_STEP && later.backsUpAStep)
            .forEach(later -> host.lender.close(later, true));
        host.backups.mergeRivals(loan.node);
      }
    }
  }

  private void heard(Loan loan, Progress progress) {
    Malformed.unless(progress.getSerializedSize() <= MAX_PROGRESS_BYTES, "progress is too long");
    loan.unanswered = 0;
    loan.doubtsLeft = 0;
    loan.confirmed = true;
    // A thief that has just taken over knows of no progress until it has read the old frontier.
    if (progress.getTasksDone() > 0 || loan.progress.getTasksDone() == 0) {
      loan.progress = progress;
    }
  }

  private void result(Identity from, LoanMessage.Result result) {
    Loan open = host.lender.findOpen(from, result.getTicket());
    Loan loan = open != null ? open : host.lender.findLost(from, result.getTicket());
    if (loan == null || loan.node.is(State.DROPPED)) {
      return;
    }
    Node node = loan.node;
    node.holding.share.suspects.addAll(result.getSuspectsList());
    if (result.hasHint() && Hints.mayLead(result.getHint())) {
      loan.hint = new Loan.Hint(from.owner(), result.getHint());
    }
    if (result.hasCertified()) {
      heard(loan, result.getProgress());
      Results.judge(host, from, loan, result.getCertified());
    } else if (open != null && !node.wanted && node.is(State.LENT)) {
      heard(loan, result.getProgress());
      Backups.suspectOutrun(loan);
      loan.stage = LoanMessage.Stage.SPAWNED;
      node.loans().stream()
          .filter(other -> !other.equals(loan))
          .forEach(l -> host.lender.close(l, true));
      Backups.withdraw(node);
      host.tree.hinted(node, from.peer(), result.getHint());
      if (isDoubted(loan)) {
        host.proofs.want(node);
      }
    } else if (open != null && node.wanted) {
      if (Hints.leads(node, result.getHint())) {
        host.tree.hinted(node, from.peer(), result.getHint());
      }
      // The thief may not have heard yet that a certificate is wanted.
      if (!result.getChecking()) {
        host.lender.renew(List.of(loan));
      }
    }
  }

  /** The sooner a hint came, the likelier it is a guess. Nobody here timed an inherited loan. */
  private boolean isDoubted(Loan loan) {
    long stepMs = loan.node.holding.share.longestStepMs;
    long workedMs = loan.progress.getCpuMicros() / 1000;
    boolean inherited = Objects.requireNonNull(loan.node.lending).attempts == 0;
    long tookMs =
        inherited ? Math.max(stepMs, workedMs) : Math.min(host.nowMs() - loan.sinceMs, workedMs);
    return host.scrutiny.doubtsHint(tookMs, stepMs);
  }

  private void givenBack(Identity from, LoanMessage.GiveBack back) {
    Loan loan = host.lender.findOpen(from, back.getTicket());
    if (loan == null) {
      return;
    }
    PeerId successor = back.getSuccessor().isEmpty() ? null : PeerId.from(back.getSuccessor());
    Node node = loan.node;
    host.lender.close(loan, false);
    if (successor != null) {
      host.roots.moved(node, successor);
    }
    if (!node.loans().isEmpty()) {
      return;
    }
    if (successor != null) {
      Loan moved = host.lender.open(node, successor);
      moved.adopted = true;
      moved.progress = loan.progress;
      moved.doubtsLeft = 1;
      // Only a task that has spawned is handed over, and no move may call a due backup off.
      moved.stage = LoanMessage.Stage.SPAWNED;
      if (!moved.isParked()) {
        host.backups.review(node, host.nowMs());
      }
    } else if (!back.getTrouble().isEmpty()) {
      host.runner.trouble(node, back.getTrouble());
    } else if (back.getDeposited() || node.holding.kept) {
      // Every keeper hears of a root that is given back, and only the first must lend it again.
      host.lender.retake(node, loan);
    } else {
      host.tree.replace(node);
    }
  }
}
