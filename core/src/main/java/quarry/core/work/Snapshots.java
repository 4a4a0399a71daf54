package quarry.core.work;

import java.util.List;
import java.util.function.Predicate;
import quarry.core.identity.PeerId;
import quarry.core.work.Node.State;
import quarry.wire.Fact;
import quarry.wire.Progress;
import quarry.wire.Snapshot;

/** Describes a holding's frontier, so that another host can carry on from it. */
final class Snapshots {
  private static final int MAX_HOME_BYTES = 1 << 20;
  private static final int MAX_HANDOVER_BYTES = 32 << 20;

  private final Host host;

  private final Snapshot.Builder snapshot = Snapshot.newBuilder();
  private long bytesLeft;
  private long unsavedMicros;

  private Snapshots(Host host, boolean forHomes) {

    this.host = host;
    bytesLeft = forHomes ? MAX_HOME_BYTES : MAX_HANDOVER_BYTES;
  }

  /** What would outlive this peer: certified facts, hints, and who holds its loans. */
  static Snapshot forHomes(Host host, Holding holding) {
    return new Snapshots(host, true).describe(holding, _ -> false);
  }

  /** The same, with the nodes that stay here listed as lent to this peer. */
  static Snapshot forSuccessor(Host host, Holding holding, Predicate<Node> stays) {
    return new Snapshots(host, false).describe(holding, stays);
  }

  /** What is worth keeping of a node that is about to be done again. */
  static List<Snapshot.Entry> below(Host host, Node node) {
    Snapshots below = new Snapshots(host, false);
    below.addTree(node, _ -> false);
    return below.snapshot.getEntriesList();
  }

  /** The holding as its lender would have listed it. */
  static Snapshot note(Host host, Holding holding) {
    Snapshots note = new Snapshots(host, true);
    if (!(holding.root.certificate != null && note.addOwn(holding.root))) {
      note.addHeldHere(holding.root);
    }
    return note.snapshot.build();
  }

  private Snapshot describe(Holding holding, Predicate<Node> stays) {
    addTree(holding.root, stays);
    holding.knowledge.unused().forEach(this::add);
    // Whoever uses this snapshot will run again what was finished here and not yet certified.
    Progress.Builder finished = holding.finished.clone();
    finished.setReworkCpuMicros(finished.getReworkCpuMicros() + unsavedMicros);
    long leadMs = Math.max(0, holding.predecessorAgeMs - holding.inheritedMs);
    return snapshot
        .setFinished(finished)
        .setAgeMs(1 + leadMs + holding.ageMs(host.nowMs()))
        .addAllSuspects(holding.share.suspects.names())
        .build();
  }

  private void addTree(Node top, Predicate<Node> stays) {
    // A finished search that nobody wants proved yet is worth its hint alone.
    Predicate<Node> hintAlone = node -> node.is(State.DONE) && !node.wanted && node.parent != null;
    for (Node node : top.subtree(stays.or(hintAlone).negate())) {
      if (node.certificate != null && !stays.test(node)) {
        addOwn(node);
      } else if (stays.test(node) || (hintAlone.test(node) && node.loans().isEmpty())) {
        addHeldHere(node);
      } else if (node.lending != null && !node.lending.loans.isEmpty()) {
        Lending lending = node.lending;
        addHeld(node, lending.loans.getLast().thief, lending.sinceMs, lending.lentMs);
      } else if (node.is(State.RECOVERING) || (node.unread && node.is(State.READY))) {
        // The next host finds that this peer does not hold it, and reads its homes in turn.
        addHeldHere(node);
      } else if (node.is(State.HELD)) {
        long waitedMs = host.nowMs() - node.heldSinceMs;
        add(Knowledge.entry(node.id, null).setTrouble(node.trouble).setHeldMs(waitedMs).build());
      } else if (node.plan != null) {
        unsavedMicros += node.plan.cpuMicros();
        node.plan.entries().forEach(this::add);
      } else if (node.branches != null || node.pinned) {
        addOwn(node);
      }
    }
  }

  private boolean addOwn(Node node) {
    Fact fact = node.certificate != null ? node.certificate : node.certifiedSpawn;
    return add(Knowledge.entry(node.id, fact).build());
  }

  private void addHeldHere(Node node) {
    long sinceMs = node.is(State.RUNNING) ? node.stepStartedMs : host.nowMs();
    addHeld(node, host.self(), sinceMs, sinceMs);
  }

  private void addHeld(Node node, PeerId holder, long sinceMs, long lentMs) {
    long nowMs = host.nowMs();
    Snapshot.Entry.Builder entry =
        Knowledge.entry(node.id, null)
            .setHolder(holder.bytes())
            .setAgeMs(nowMs - sinceMs)
            .setHeldMs(nowMs - lentMs);
    if (node.outcome != null && !node.wanted) {
      entry.setHint(node.outcome);
    }
    if (!add(entry.build())) {
      add(entry.clearHint().build());
    }
  }

  private boolean add(Snapshot.Entry whole) {

    Snapshot.Entry entry =
        whole.hasFact()
            ? whole.toBuilder().setFact(host.provenance.pruned(whole.getFact())).build()
            : whole;
    int bytes = entry.getSerializedSize() + 8;
    boolean fits = bytes <= bytesLeft;
    if (fits) {
      bytesLeft -= bytes;
      snapshot.addEntries(entry);
    }
    return fits;
  }
}
