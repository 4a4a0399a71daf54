package quarry.core.work;

import java.util.BitSet;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.work.Node.State;
import quarry.wire.Fact;

/**
 * Keeps track of what outcomes rest on. The demand for a certificate goes down a tree, and finished
 * work is folded upwards into plans. A parent is signed only when all that it rests on is this
 * peer's own or certified.
 */
final class Proofs {
  private final Host host;

  Proofs(Host host) {
    this.host = host;
  }

  /** Gets the node certified, with all that its outcome turns out to rest on. */
  void want(Node node) {
    host.tree.on(
        node,
        () -> {
          if (node.wanted || node.vouched) {
            return;
          }
          node.wanted = true;
          Branches branches = node.branches;
          if (node.plan != null || (branches != null && node.certifiedSpawn == null)) {
            host.batcher.add(node);
          }
          for (Node child : node.children()) {
            if (node.is(State.DONE) || Objects.requireNonNull(branches).isCertain(child.vertex)) {
              want(child);
            }
          }
          host.lender.wanted(node);
          fold(node);
        });
  }

  /** Certifies the values that a waiting task fired with, so that no false hint leads it astray. */
  void wantInput(Node node) {
    Branches siblings = node.parent == null ? null : node.parent.branches;
    if (siblings != null) {
      BitSet proof = siblings.proof(siblings.graph().getVertices(node.vertex).getInputs(0));
      proof.stream().mapToObj(siblings::child).filter(Objects::nonNull).forEach(this::want);
    }
  }

  /** Does again whatever under this node rests on the word of proven liars alone. */
  void doubt(Node top) {
    Predicate<@Nullable Fact> discredited =
        fact -> host.provenance.isDiscredited(top.holding.job(), fact);
    Predicate<Node> tainted =
        node ->
            discredited.test(node.certificate)
                || discredited.test(node.certifiedSpawn)
                || (node.plan != null && node.plan.facts().stream().anyMatch(discredited));
    for (Node node : top.subtree(tainted.negate())) {
      if (tainted.test(node)) {
        host.count("work_discredited");
        Snapshots.below(host, node).forEach(node.holding.knowledge::add);
        node.certificate = null;
        node.certifiedSpawn = null;
        node.vouched = false;
        node.holding.dirty = true;
        host.tree.reset(node, false);
        host.tree.place(node);
      }
    }
  }

  /** Folds a finished node's children into its plan, if they are all certified or small and own. */
  void fold(Node node) {
    Branches branches = node.branches;
    if (!node.is(State.DONE) || branches == null || node.question != null) {
      return;
    }
    long ownMicros = 0;
    long ownBytes = 0;
    for (Node child : branches.children()) {
      boolean foldable = child.plan != null && child.question == null;
      if (!(foldable || child.certificate != null) || !Objects.equals(child.outcome, child.told)) {
        return;
      }
      if (child.plan != null && !child.vouched) {
        ownMicros += child.plan.cpuMicros();
        ownBytes += child.plan.bytes();
      }
    }
    if (!Batcher.fitsOneItem(ownMicros, ownBytes)) {
      return;
    }
    Reduction reduction = Reduction.isNeeded(branches) ? Reduction.first(node, branches) : null;
    if (reduction != null) {
      if (node.wanted) {
        host.batcher.remove(node);
        node.rewrite = reduction;
        host.batcher.add(node);
      }
      return;
    }
    Plan plan = Plan.of(node, branches.children(), branches.isWhole());
    branches.children().forEach(child -> host.tree.drop(child, true));
    host.batcher.remove(node);
    node.branches = null;
    node.plan = plan;
    if (node.wanted) {
      host.batcher.add(node);
    }
    Node parent = node.parent;
    if (parent != null) {
      host.tree.on(parent, () -> fold(parent));
    }
  }
}
