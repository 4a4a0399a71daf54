package quarry.core.work;

import java.util.List;
import java.util.Objects;
import quarry.core.identity.Identity;
import quarry.core.work.Node.State;
import quarry.wire.LoanMessage;

/** Gives a lent task a second holder when {@link Lending} says so, and ends with one again. */
final class Backups {
  private static final int MERGES_UNTIL_SUSPECT = 3;

  private final Host host;

  Backups(Host host) {
    this.host = host;
  }

  /** A step that is still running here already shows how long its job's steps can be. */
  void noteRunningSteps() {
    for (Share share : host.shares()) {
      share.runningStepMs = host.cores.longestRunMs(share.job);
    }
  }

  /** Puts a lent task on offer again if it is due, and takes it off if not. */
  void review(Node node, long nowMs) {
    Lending lending = Objects.requireNonNull(node.lending);
    withdraw(node);
    if (node.holding.adrift) {
      return;
    }
    Share share = node.holding.share;
    switch (lending.due(nowMs, host.roots.patienceMs(node, lending), node.holding)) {
      case ANY_CORE -> share.overdue.add(node);
      case AN_IDLE_CORE -> share.late.add(node);
      case NOTHING -> {}
    }
  }

  static void withdraw(Node node) {
    node.holding.share.late.remove(node);
    node.holding.share.overdue.remove(node);
  }

  /** A backup, or a task that gave trouble, goes to an owner who has not had it lately. */
  static boolean mayLend(Node node, Identity thief) {
    Lending lending = node.lending;
    boolean needsAnother = !node.is(State.READY) || node.troubles > 0;
    return lending == null
        || !needsAnother
        || !(lending.isHeldBy(thief.peer()) || lending.refuses(thief.owner()));
  }

  /** In a full grid a thief may be long in coming, and a small job can have this peer's core. */
  void takeSmallJobsHere() {
    for (Share share : List.copyOf(host.shares())) {
      if (!share.overdue.isEmpty() && host.wouldTake(share) && host.jumpsQueue(share)) {
        share.overdue.stream()
            .filter(node -> mayLend(node, host.env.self()))
            .findFirst()
            .ifPresent(node -> host.lender.lend(node, host.env.self()));
      }
    }
  }

  /** Two holders that have both spawned would each grow the whole subtree. The newer takes over. */
  void mergeRivals(Node node) {
    List<Loan> spawned =
        node.loans().stream().filter(loan -> loan.stage == LoanMessage.Stage.SPAWNED).toList();
    if (spawned.size() > 1) {
      host.count("loans_merged");
      Loan newer = spawned.getLast();
      host.lender.offer(newer);
      // Only a root has so many lenders that an honest holder may refuse for long.
      if (++newer.merges == MERGES_UNTIL_SUSPECT && newer.backup && !node.holding.kept) {
        node.holding.share.suspects.add(spawned.getFirst().thief);
      }
    }
  }

  /** An honest holder of a spawned task hands over to its backup, and so is never outrun by it. */
  static void suspectOutrun(Loan winner) {
    for (Loan other : winner.node.loans()) {
      if (winner.backup
          && other.sinceMs < winner.sinceMs
          && other.stage == LoanMessage.Stage.SPAWNED) {
        other.node.holding.share.suspects.add(other.thief);
      }
    }
  }
}
