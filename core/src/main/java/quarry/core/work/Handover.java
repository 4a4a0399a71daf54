package quarry.core.work;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.work.Borrowing.Lease;
import quarry.core.work.Node.State;
import quarry.wire.Fact;
import quarry.wire.HomeMessage;
import quarry.wire.LoanMessage;
import quarry.wire.Snapshot;
import quarry.wire.Vertex;

/** Passes a holding on, to a backup or back to its lenders, without losing its work. */
final class Handover {
  private static final int LARGE_FACT_BYTES = 64 << 10;

  private final Host host;

  Handover(Host host) {
    this.host = host;
  }

  /** Hands back all that needs a core. What only awaits its checks is seen through. */
  void giveAllBack() {
    for (Borrowing borrowing : host.thief.all()) {
      if (!borrowing.root().is(State.DONE)) {
        boolean started = borrowing.root().is(State.OPEN);
        if (started) {
          host.recovery.deposit(borrowing.root().id, borrowing.holding, dissolve(borrowing, false));
        }
        host.thief.giveBack(
            borrowing,
            LoanMessage.GiveBack.newBuilder()
                .setDeposited(started || borrowing.holding.inheritedMs > 0));
        host.thief.end(borrowing, false);
      }
    }
  }

  /** Knowing the ticket shows that the lender has sent the successor. */
  void takenOver(PeerId successor, long ticket) {
    Borrowing borrowing = host.thief.byTicket(ticket);
    if (borrowing == null) {
      borrowing =
          host.thief.all().stream()
              .filter(each -> each.lapsed != null && each.lapsed.ticket == ticket)
              .findFirst()
              .orElse(null);
    }
    if (borrowing == null) {
      return;
    }
    Node root = borrowing.root();
    if (borrowing.mayHandOver(ticket, successor, host.nowMs()) && root.branches != null) {
      handOver(borrowing, successor);
      return;
    }
    Snapshot snapshot = Snapshots.forHomes(host, borrowing.holding);
    answer(successor, root, snapshot);
    if (borrowing.leases.isEmpty()) {
      finishedElsewhere(borrowing, successor, ticket);
    }
  }

  private void handOver(Borrowing borrowing, PeerId successor) {
    host.count("loans_handed_over");
    Snapshot snapshot = dissolve(borrowing, true);
    host.lender.resign(borrowing.holding);
    answer(successor, borrowing.root(), snapshot);
    host.thief.giveBack(
        borrowing, LoanMessage.GiveBack.newBuilder().setSuccessor(successor.bytes()));
    host.thief.end(borrowing, false);
  }

  private void answer(PeerId successor, Node root, Snapshot snapshot) {
    var found = HomeMessage.Found.newBuilder().setTaskId(root.id.bytes()).setFromHolder(true);
    host.send(
        successor, HomeMessage.newBuilder().setFound(found.addSnapshots(snapshot.toByteString())));
  }

  /** A lender that has given this peer up still takes a result, but has no use for more work. */
  private void finishedElsewhere(Borrowing borrowing, PeerId lender, long ticket) {
    host.thief.sendResult(borrowing, new Lease(lender, ticket));
    host.thief.end(borrowing, true);
  }

  /**
   * Turns what cannot move (a running step, finished work whose checks are to come) into loans to
   * this peer, for the next host to adopt, and describes the rest.
   */
  private Snapshot dissolve(Borrowing borrowing, boolean keepRunning) {
    Node root = borrowing.root();
    Predicate<Node> stays =
        node ->
            node.parent != null
                && node.kind != Vertex.Kind.CHECK
                && !host.thief.holds(node.id)
                && (node.is(State.DONE)
                    ? node.plan != null || node.branches != null || isLarge(node.certificate)
                    : keepRunning && node.is(State.RUNNING));
    Snapshot snapshot = Snapshots.forSuccessor(host, borrowing.holding, stays);
    for (Node node : root.subtree(stays.negate())) {
      if (stays.test(node)) {
        Borrowing kept = new Borrowing(Holding.cut(node, host.nowMs()));
        kept.lenderTaskId = root.id;
        host.join(node.holding.job());
        host.library.open(node.holding.job(), host.self(), _ -> {});
        host.thief.add(kept);
        if (node.plan != null && node.wanted) {
          host.batcher.add(node);
        }
      }
    }
    host.batcher.hurry(borrowing.holding.share);
    return snapshot;
  }

  /** Large results go one by one, as the results of loans, since a snapshot is one message. */
  private static boolean isLarge(@Nullable Fact certificate) {
    return certificate != null && certificate.getSerializedSize() > LARGE_FACT_BYTES;
  }
}
