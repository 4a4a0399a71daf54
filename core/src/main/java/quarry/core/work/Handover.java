package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Node;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.ByteQuota;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.placement.Ledgers;
import quarry.wire.HomeMessage;
import quarry.wire.Ledger;
import quarry.wire.LoanMessage;
import quarry.wire.Vertex;

/** Passes a holding on, to a backup or back to its lenders, without losing its work. */
final class Handover {
  /** Of the ledgers that one member can make this peer draw up, in a second. */
  private static final long MAX_BYTES_PER_OWNER = 16 << 20;

  private final Env env;
  private final ByteQuota byteQuota;
  private final Holdings holdings;

  Handover(Env env, Holdings holdings) {
    this.env = env;
    byteQuota = new ByteQuota(env.clock(), MAX_BYTES_PER_OWNER, Timings.TICK_MS);
    this.holdings = holdings;
  }

  /**
   * Hands back all that needs a core, but for steps that have run for so long. What only awaits its
   * checks is seen through.
   */
  void giveBackAllUnder(long ranMs) {
    for (Holding holding : holdings.all()) {
      if (!holding.isEnded()
          && holding.node().outcome() == null
          && (holding.node().isOpen() || holding.share.placement.ranMs(holding.node()) < ranMs)) {
        Set<Node> kept = cannotMove(holding, ranMs);
        if (holding.node().isOpen()) {
          holding.depositor.depositLast(kept);
        }
        holding.giveBack(
            LoanMessage.GiveBack.newBuilder().setDeposited(holding.depositor.hasHistory()));
        dissolve(holding, kept);
      }
    }
  }

  /** Knowing the ticket shows that its lender has sent the successor. */
  void takeOver(Identity from, LoanMessage.Ticket shown) {
    long ticket = shown.getTicket();
    PeerId successor = from.peer();
    Holding holding = holdings.byTicket(ticket);
    if (holding == null) {
      // A chain of rounds is read one task at a time, and silence would cost a second for each.
      var none = HomeMessage.Found.newBuilder().setTaskId(shown.getTaskId()).setFromHolder(true);
      WorkMessages.send(env, successor, HomeMessage.newBuilder().setFound(none));
      return;
    } else if (byteQuota.isSpent(from.owner())) {
      return;
    }
    Node node = holding.node();
    boolean obeys = holding.claims.obeys(ticket, successor, holding.isJobRoot());
    var found = HomeMessage.Found.newBuilder().setTaskId(node.id().bytes()).setFromHolder(true);
    if (holding.isJobRoot() && holding.share.placement.isReading(node)) {
      // Several keepers have lent it at once. An empty ledger would outrank those of the homes.
      WorkMessages.send(env, successor, HomeMessage.newBuilder().setFound(found));
      if (obeys && givesWayTo(successor, holding)) {
        env.monitor().count("loans_roots_given_way", 1);
        holding.giveBack(LoanMessage.GiveBack.newBuilder().setSuccessor(successor.bytes()));
        holding.end(true);
      }
      return;
    }
    // Once the outcome is known, the guesses that led to it are gone, and a successor would need
    // them.
    boolean handsOver =
        obeys
            && node.outcome() == null
            && node.isOpen()
            && node.parent() == null
            && !holding.root.isOneStep()
            && !successor.equals(env.self().peer());
    if (node.outcome() != null) {
      // Before the ledger, so that a lender that has just given this peer up waits for the check.
      holding.sendReport(successor, ticket);
    }
    Set<Node> kept = handsOver ? cannotMove(holding, 0) : Set.of();
    Ledger ledger = holding.depositor.ledger(kept);
    byteQuota.charge(from.owner(), ledger.getSerializedSize());
    WorkMessages.send(env, successor, HomeMessage.newBuilder().setFound(found.addLedgers(ledger)));
    if (handsOver) {
      env.monitor().count("loans_handed_over", 1);
      // The successor may be a liar, or die before it has stored anything.
      holding.depositor.deposit(ledger);
      holding.giveBack(LoanMessage.GiveBack.newBuilder().setSuccessor(successor.bytes()));
      holding.share.placement.bequeath(holding.root, successor);
      dissolve(holding, kept);
    }
  }

  /** Of two that are told to take each other over, the one with the lower key stays. */
  private boolean givesWayTo(PeerId successor, Holding holding) {
    int order =
        ByteString.unsignedLexicographicalComparator()
            .compare(successor.bytes(), env.self().peer().bytes());
    boolean isMutual =
        holding.share.jobContext.services().readings().hasAsked(holding.node().id(), successor);
    return isMutual ? order < 0 : order != 0;
  }

  /** The steps that have run for so long, and the work that only this peer can get certified. */
  private static Set<Node> cannotMove(Holding holding, long ranMs) {
    JobShare share = holding.share;
    Set<Node> kept = new LinkedHashSet<>();
    for (Node node :
        holding.node().subtree(node -> node.root() == holding.root && !Ledgers.isHint(node))) {
      boolean stays =
          share.placement.isRunning(node)
              ? share.placement.ranMs(node) >= ranMs && !node.isOpen()
              : Ledgers.isHint(node)
                  ? node.isOpen() || node.evidence() instanceof OwnEvidence
                  : node.sound() instanceof OwnEvidence own && own.weight() >= Timings.CRUMB_MICROS;
      if (stays
          && node.root() == holding.root
          && !node.isRoot()
          && !node.task().getSeat()
          && node.kind() != Vertex.Kind.CHECK) {
        kept.add(node);
      }
    }
    return kept;
  }

  /** Makes holdings of what stays, for the successor to adopt, and ends the rest. */
  private void dissolve(Holding holding, Set<Node> kept) {
    JobShare share = holding.share;
    share.wants.handOn();
    List<Node> steps =
        kept.stream().filter(node -> node.isOpen() && !Ledgers.isHint(node)).toList();
    share.graph.together(() -> {
      for (Node node : kept) {
        boolean oneStep = node.outcome() == null || steps.contains(node);
        holdings
            .open(share, node.task(), oneStep, 0)
            .depositor
            .setOrigin(holding.node().id().bytes(), List.of());
      }
      steps.forEach(share.graph::handOnChildren);
      holding.end(true);
      steps.forEach(share.graph::want);
    });
  }
}
