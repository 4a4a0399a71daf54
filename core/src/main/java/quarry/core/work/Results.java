package quarry.core.work;

import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.job.Job;
import quarry.model.Malformed;
import quarry.wire.Fact;

/** Decides whether to believe a thief's certified result. If not, the task is taken back. */
final class Results {
  private Results() {}

  static void judge(Host host, Identity thief, Loan loan, Fact fact) {
    Job job = loan.node.holding.job();
    try {
      Facts.requireOutcome(job, loan.node.id, fact, host.env.trust().signatures());
    } catch (Malformed e) {
      host.distrust(thief.owner());
      host.lender.lose(loan);
      throw e;
    }
    if (host.provenance.isDiscredited(job, fact)) {
      host.lender.lose(loan);
    } else {
      distrustFalseHinters(host, loan, fact);
      host.lender.repaid(loan, fact);
    }
  }

  /** An honest thief that was misled corrects its hint itself, before a backup does. */
  private static void distrustFalseHinters(Host host, Loan repaid, Fact fact) {
    for (Loan other : repaid.node.loans()) {
      Loan.Hint hint = other.hint;
      if (!other.equals(repaid) && hint != null && !hint.outcome().equals(fact.getOutcome())) {
        host.distrust(hint.owner());
        repaid.node.holding.share.suspects.add(other.thief);
      }
    }
  }
}
