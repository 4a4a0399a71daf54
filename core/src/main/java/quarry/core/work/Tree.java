package quarry.core.work;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.work.Node.State;
import quarry.model.Malformed;
import quarry.wire.Fact;
import quarry.wire.Outcome;
import quarry.wire.Progress;
import quarry.wire.Snapshot;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/** Grows and prunes the trees of tasks. An outcome goes to the parent at once, certified or not. */
final class Tree {
  private final Host host;

  /** Changes go through a queue, since a tree may be far deeper than the stack. */
  private final ArrayDeque<Runnable> agenda = new ArrayDeque<>();

  private boolean draining;

  Tree(Host host) {
    this.host = host;
  }

  /** Finds a new node its place: settled by what is known, with its holder, or ready. */
  void place(Node node) {
    on(
        node,
        () -> {
          if (node.is(State.NEW)) {
            Snapshot.Entry known =
                node.kind == Vertex.Kind.CHECK ? null : node.holding.knowledge.take(node.id);
            if (known == null || !use(node, known)) {
              node.pinned = known != null && known.getHolder().isEmpty();
              host.runner.add(node);
            }
          }
        });
  }

  /** Takes a node from wherever it is, and places it again. */
  void replace(Node node) {
    on(
        node,
        () -> {
          reset(node, true);
          place(node);
        });
  }

  void stepped(Node node, StepReport report) {
    on(
        node,
        () -> {
          node.fuel = report.getFuel();
          node.cpuMicros = report.getCpuMicros();
          if (report.hasGraph()) {
            expand(node, new Branches(report.getGraph()));
            if (node.wanted) {
              host.batcher.add(node);
            }
          } else {
            node.vouched = node.kind == Vertex.Kind.CHECK && report.getVouched();
            node.plan = Plan.ofStep(node);
            boolean audited =
                !node.wanted && !node.vouched && host.scrutiny.auditsHint(node.cpuMicros);
            node.wanted |= audited;
            finish(node, report.getOutcome());
            if (audited) {
              // Or its parent would fold it into a hint before the batch is full.
              host.batcher.hurry(node.holding.share);
            }
          }
        });
  }

  /** Uses a verified fact on the node's task, from wherever it came. */
  void accept(Node node, Fact fact) {
    on(
        node,
        () -> {
          if (node.certificate == null) {
            if (fact.hasOutcome()) {
              certified(node, fact);
            } else if (node.plan == null) {
              spawnCertified(node, fact);
            }
          }
        });
  }

  void hinted(Node node, PeerId hinter, Outcome hint) {
    on(
        node,
        () -> {
          if (node.is(State.LENT) && Hints.needsCertificate(node, hinter, hint)) {
            host.proofs.want(node);
          } else if (node.is(State.LENT)) {
            node.hinter = hinter;
            finish(node, hint);
          }
        });
  }

  /** Ends a node and all below it. Thieves are told, unless someone else is to adopt them. */
  void drop(Node node, boolean release) {
    for (Node each : node.subtree(_ -> true)) {
      stop(each, release);
      each.branches = null;
      each.become(State.DROPPED);
    }
  }

  /** Forgets all about a node but its task and what its parent was told. */
  void reset(Node node, boolean release) {
    node.children().forEach(child -> drop(child, release));
    stop(node, release);
    node.branches = null;
    node.plan = null;
    node.outcome = null;
    node.become(State.NEW);
  }

  /** Runs changes as one, so that no batch is cut and no core is filled halfway through. */
  void together(Runnable changes) {
    agenda.add(changes);
    if (draining) {
      return;
    }
    draining = true;
    try {
      do {
        while (!agenda.isEmpty()) {
          agenda.removeFirst().run();
        }
        host.batcher.flushIfDue();
      } while (!agenda.isEmpty());
    } finally {
      draining = false;
    }
  }

  /** Queues a change, which is skipped if the node has been dropped by then. */
  void on(Node node, Runnable change) {
    together(() -> {
      if (!node.is(State.DROPPED)) {
        change.run();
      }
    });
  }

  private void stop(Node node, boolean release) {
    host.runner.remove(node);
    host.batcher.remove(node);
    host.lender.closeAll(node, release);
  }

  private boolean use(Node node, Snapshot.Entry entry) {
    boolean discredited =
        entry.hasFact() && host.provenance.isDiscredited(node.holding.job(), entry.getFact());
    Snapshot.Entry known = discredited ? entry.toBuilder().clearFact().build() : entry;
    if (known.getFact().hasOutcome()) {
      certified(node, known.getFact());
      return true;
    }
    // A holding never waits on another holder of its own root, so holders cannot wait in a ring.
    if (node.parent != null && !known.getHolder().isEmpty()) {
      host.lender.adopt(node, known);
      return true;
    }
    if (node.parent != null && !known.getTrouble().isEmpty()) {
      host.runner.holdAgain(node, known.getTrouble(), known.getHeldMs());
      return true;
    }
    return known.hasFact() && spawnCertified(node, known.getFact());
  }

  private void certified(Node node, Fact fact) {
    if (node.plan != null && !fact.getOutcome().equals(node.outcome)) {
      host.count("work_own_results_overturned");
      Progress wasted = Progress.newBuilder().setReworkCpuMicros(node.plan.cpuMicros()).build();
      node.holding.addFinished(wasted, host.nowMs());
    }
    reset(node, true);
    node.certificate = fact;
    node.certifiedSpawn = null;
    node.vouched = false;
    node.holding.dirty = true;
    finish(node, fact.getOutcome());
  }

  private boolean spawnCertified(Node node, Fact fact) {
    node.holding.dirty = true;
    if (node.rewrite instanceof Shortcut shortcut && shortcut.rest().equals(fact.getGraph())) {
      cutShort(node, shortcut.tail(), fact);
      return true;
    }
    if (node.branches != null && node.branches.graph().equals(fact.getGraph())) {
      node.certifiedSpawn = fact;
      host.batcher.remove(node);
      host.proofs.fold(node);
      return true;
    }
    Branches branches;
    try {
      branches = new Branches(fact.getGraph());
    } catch (Malformed e) {
      // Only more than f liars can certify such a graph.
      host.count("work_certified_graphs_malformed");
      return false;
    }
    stop(node, true);
    node.certifiedSpawn = fact;
    expand(node, branches);
    return true;
  }

  /** Makes the last task of a chain the child of the first, unless the chain has ended since. */
  private void cutShort(Node node, Node tail, Fact fact) {
    host.batcher.remove(node);
    if (!node.is(State.OPEN) || tail.is(State.DROPPED) || tail.parent == null) {
      host.proofs.fold(node);
      return;
    }
    host.count("work_shortcuts");
    Branches from = tail.parent.branches;
    List<Node> skipped = node.children();
    tail.parent = node;
    node.certifiedSpawn = fact;
    node.branches = new Branches(fact.getGraph());
    grow(node, node.branches, from);
    skipped.forEach(child -> drop(child, true));
  }

  /** Opens a node. If it was open before, the children that the new join needs again are kept. */
  private void expand(Node node, Branches branches) {
    if (node.rewrite != null) {
      host.batcher.remove(node);
    }
    Branches old = node.branches;
    node.branches = branches;
    node.unread = false;
    node.outcome = null;
    node.become(State.OPEN);
    grow(node, branches, old);
    if (old != null) {
      old.children().forEach(child -> drop(child, true));
    }
  }

  private void grow(Node node, Branches branches, @Nullable Branches old) {
    for (var next = branches.takeReadied(); next != null; next = branches.takeReadied()) {
      int vertex = next.getKey();
      Node child = old == null ? null : old.child(vertex);
      if (old != null && child != null && child.task.equals(next.getValue())) {
        old.setChild(vertex, null);
        branches.setChild(vertex, child);
        child.told = child.outcome;
        if (child.outcome != null) {
          branches.join().resolve(vertex, child.outcome);
        }
      } else {
        child = new Node(node.holding, node, vertex, next.getValue(), host.nowMs());
        child.wanted = node.wanted && branches.isCertain(vertex);
        branches.setChild(vertex, child);
        place(child);
        if (child.wanted && child.kind == Vertex.Kind.THEN) {
          host.proofs.wantInput(child);
        }
      }
    }
    for (Node child = branches.takeNeedless(); child != null; child = branches.takeNeedless()) {
      drop(child, true);
    }
    Outcome result = branches.join().result();
    if (result == null && (branches.hasAny() || branches.hasFirst())) {
      host.runner.sortOut(node.holding.share, branches);
    }
    if (result != null) {
      BitSet proof = branches.proof(branches.graph().getVerticesCount() - 1);
      for (Node child : branches.children()) {
        if (!proof.get(child.vertex)) {
          branches.setChild(child.vertex, null);
          drop(child, true);
        } else if (node.wanted) {
          host.proofs.want(child);
        }
      }
      finish(node, result);
    }
  }

  private void finish(Node node, Outcome outcome) {
    node.outcome = outcome;
    node.become(State.DONE);
    node.holding.dirty |= !node.wanted;
    if (node.plan != null && node.wanted) {
      host.batcher.add(node);
    }
    host.proofs.fold(node);
    on(node, () -> tell(node));
  }

  private void tell(Node node) {
    Node parent = node.parent;
    Outcome outcome = node.outcome;
    if (outcome == null) {
      return;
    }
    if (parent == null) {
      node.holding.destination.finished(node.holding);
      return;
    }
    Branches siblings = parent.branches;
    if (siblings == null) {
      return;
    }
    if (node.told == null) {
      node.told = outcome;
      if (siblings.hasAny()) {
        node.holding.share.saw(outcome);
      }
      siblings.join().resolve(node.vertex, outcome);
      grow(parent, siblings, null);
    } else if (node.told.equals(outcome)) {
      host.proofs.fold(parent);
    } else {
      host.count("work_outcomes_revised");
      if (node.hinter != null) {
        node.holding.share.suspects.add(node.hinter);
        node.hinter = null;
      }
      expand(parent, new Branches(siblings.graph()));
    }
  }
}
