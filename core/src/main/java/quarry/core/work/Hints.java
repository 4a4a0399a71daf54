package quarry.core.work;

import quarry.core.identity.PeerId;
import quarry.model.Values;
import quarry.wire.Outcome;
import quarry.wire.Vertex;

/** Limits how far a false hint or a false spawn can lead a search before anyone checks it. */
final class Hints {
  private static final long OPEN_SPAWN_MS = 4_000;
  private static final long MIN_RESTING_MS = 10_000;

  /** Work may rest on a hint for this many times as long as the hint took to come. */
  private static final int RESTING_FACTOR = 4;

  private static final int MAX_LEADING_BYTES = 16 << 10;

  private Hints() {}

  /** Whether an outcome that needs a certificate is worth sending ahead of that. */
  static boolean mayLead(Outcome outcome) {
    return outcome.hasValue() && outcome.getValue().size() <= MAX_LEADING_BYTES;
  }

  /** A lender with nothing else of the job to do goes ahead while the thief is being checked. */
  static boolean leads(Node node, Outcome hint) {
    return node.parent != null && node.holding.share.ready.isEmpty() && mayLead(hint);
  }

  /** Whether to have a hint certified before it is believed. */
  static boolean needsCertificate(Node node, PeerId hinter, Outcome hint) {
    return node.holding.share.suspects.include(hinter)
        || (hint.getValue().equals(Values.TRUE) && isDecisive(node));
  }

  /**
   * Whether a true outcome of this node would end a search whose outcome needs a certificate. Such
   * a hint is certified before it is believed. That costs nothing, and a false one drops no work.
   */
  static boolean isDecisive(Node start) {
    Node node = start;
    while (!node.wanted) {
      Node parent = node.parent;
      if (parent == null || parent.branches == null) {
        return node.holding.decisive;
      }
      if (!parent.branches.decidesIfTrue(node.vertex, parent.wanted)) {
        return false;
      }
      node = parent;
    }
    return true;
  }

  static void review(Host host, Holding holding) {
    long nowMs = host.nowMs();
    for (Node node : holding.root.subtree(each -> each.is(Node.State.OPEN))) {
      long ageMs = nowMs - node.bornMs;
      if (node.wanted || node.is(Node.State.DONE) || ageMs < OPEN_SPAWN_MS) {
        continue;
      }
      if (node.is(Node.State.OPEN) && node.certifiedSpawn == null) {
        host.batcher.add(node);
      }
      if (node.kind == Vertex.Kind.THEN
          && node.parent != null
          && ageMs > MIN_RESTING_MS + RESTING_FACTOR * (node.bornMs - node.parent.bornMs)) {
        host.proofs.wantInput(node);
      }
    }
  }
}
