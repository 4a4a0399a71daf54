package quarry.core.placement;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import quarry.core.facts.Certified;
import quarry.core.facts.Facts;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Node;
import quarry.core.graph.Root;
import quarry.core.graph.TaskGraph;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Network;
import quarry.core.loans.Loan;
import quarry.core.loans.TaskLoans;
import quarry.model.Hash;
import quarry.model.TopJoins;
import quarry.wire.Fact;
import quarry.wire.Ledger;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Progress;
import quarry.wire.Vertex;

/** Describes the work under a root, so that another peer can carry on from it. */
public final class Ledgers {
  /** A larger graph goes as its cut, if its step takes less than a microsecond for each byte. */
  private static final int LARGE_GRAPH_BYTES = 16 << 10;

  /** The heap that its facts may take, so that it fits one message. Later ones are left out. */
  private static final int MAX_FACT_BYTES = Network.MAX_MESSAGE_BYTES;

  private final Placement placement;
  private final Root root;
  private final Set<Node> kept;
  private final long originMs;
  private final Ledger.Builder ledger = Ledger.newBuilder();
  private final List<Payload> payloads = new ArrayList<>();
  private long unsavedMicros;
  private long factBytes;

  private Ledgers(Placement placement, Root root, long ageMs, Set<Node> kept) {
    this.kept = kept;
    this.placement = placement;
    this.root = root;
    originMs = placement.jobContext.nowMs() - ageMs;
    ledger.setAgeMs(ageMs);
  }

  /**
   * Certified facts, cuts, hints and holders, parents first.
   *
   * @param ageMs above 0
   * @param kept the nodes to list as held by this peer
   */
  public static Ledger of(Placement placement, Root root, long ageMs, Set<Node> kept) {
    return new Ledgers(placement, root, ageMs, kept).describe();
  }

  /** A root as its lender would have listed it. */
  public static Ledger.Entry note(Node node, PeerId self) {
    return (node.evidence() instanceof Certified fact
            ? entry(fact)
            : entry(node.id()).setHolder(self.bytes()))
        .build();
  }

  /** Whether a finished search that nobody wants proved yet is worth its hint alone. */
  public static boolean isHint(Node node) {
    return node.isParked() && !node.isRoot() && !(node.evidence() instanceof Certified);
  }

  private Ledger describe() {
    for (Node node : root.node().subtree(each -> each.root() == root && !isHint(each))) {
      int first = ledger.getEntriesCount();
      add(node);
      if (isBeingRecovered(node)) {
        addHeld(node, placement.jobContext.env().self().peer(), node.bornMs(), node.bornMs());
      }
      for (int i = first; i < ledger.getEntriesCount(); i++) {
        if (ledger.getEntries(i).getTask() == node.id().a()) {
          Ledger.Entry.Builder entry = ledger.getEntriesBuilder(i);
          entry.setSpanMicros(Math.max(0, entry.hasFact() ? node.spanMicros() : node.spanBefore()));
        }
      }
    }
    // Whoever uses this will run again what was finished here and not yet certified.
    Progress.Builder finished = root.finished();
    finished.setReworkCpuMicros(finished.getReworkCpuMicros() + unsavedMicros);
    return ledger
        .setFinished(finished)
        .addAllLeads(placement.jobContext.jobQueue().leads().toKeep())
        .addAllStock(placement.jobContext.services().payloads().stock(payloads))
        .build();
  }

  /**
   * What a lost task's homes said of the tasks below a cut is in no node until that step has run
   * again. So the next host must find that this peer does not hold the task, and read them too.
   */
  private boolean isBeingRecovered(Node node) {
    return node.isStored()
        && !node.isRoot()
        && node.outcome() == null
        && !kept.contains(node)
        && node.subtree(each -> each.root() == root).stream()
            .map(placement::placeOf)
            .anyMatch(place -> place != null && place.cut != null && place.loans.isEmpty());
  }

  private void add(Node node) {
    Place place = placement.placeOf(node);
    PeerId self = placement.jobContext.env().self().peer();
    if (node.evidence() instanceof Certified fact) {
      add(fact);
    } else if (node.kind() == Vertex.Kind.CHECK
        || (node.task().getSeat() && node.root() == root && place == null)) {
      return;
    } else if (node.root() != root || kept.contains(node)) {
      addHeld(node, self, node.bornMs(), node.bornMs());
    } else if (place != null) {
      add(place);
    } else if (isHint(node)) {
      addHeld(node, self, node.bornMs(), node.bornMs());
    } else if (node.sound() instanceof Certified spawn) {
      ByteString cut = node.cut();
      if (cut != null
          && !TopJoins.isForReaders(spawn.fact().getGraph())
          && spawn.fact().getSerializedSize() > Math.max(LARGE_GRAPH_BYTES, node.spentMicros())) {
        ledger.addEntries(entry(node.id()).setCut(cut));
      } else {
        add(spawn);
      }
    } else if (node.sound() instanceof OwnEvidence ownEvidence) {
      unsavedMicros += ownEvidence.cpuMicros();
      // Its cuts matter only if they lead to something.
      if (node.isOpen() || !ownEvidence.facts().isEmpty()) {
        ownEvidence.cuts().forEach((id, cut) -> ledger.addEntries(entry(id).setCut(cut)));
        ownEvidence.facts().forEach(this::add);
      }
    }
  }

  private void add(Place place) {
    Node node = place.node;
    if (!place.loans.isEmpty() && place.state == Place.State.LENT) {
      TaskLoans lending = place.loans.lending();
      List<Loan> loans = lending.loans();
      Ledger.Entry.Builder entry =
          addHeld(node, loans.getLast().holder(), lending.sinceMs(), lending.placedMs());
      // If the step is just long, the oldest run is the nearest to its end.
      loans.subList(0, loans.size() - 1).stream()
          .filter(loan -> !loan.hasSpawned() && !entry.hasHint())
          .forEach(loan -> entry.addEarlierHolders(loan.holder().bytes()));
    } else if (place.awaitsRetry()) {
      ledger.addEntries(
          entry(node.id())
              .setTrouble(place.retries.reason())
              .setSinceMs(clock(place.firstTroubleMs()))
              .setPlacedMs(clock(place.sinceMs)));
    } else if (!node.isRoot() && (place.state == Place.State.READING || !place.unread.isEmpty())) {
      // The next host finds that this peer does not hold it, and reads its homes in turn.
      addHeld(node, placement.jobContext.env().self().peer(), place.sinceMs, place.sinceMs);
    } else if (place.cut != null) {
      ledger.addEntries(entry(node.id()).setCut(place.cut));
    }
  }

  private void add(Certified fact) {
    Fact wire = fact.fact();
    long bytes =
        wire.hasGraph() ? TaskGraph.bytesToOpen(wire.getGraph()) : 3L * wire.getSerializedSize();
    if (factBytes + bytes > MAX_FACT_BYTES) {
      return;
    }
    factBytes += bytes;
    ledger.addEntries(entry(fact));
    payloads.addAll(Facts.payloads(fact.fact()));
  }

  private Ledger.Entry.Builder addHeld(Node node, PeerId holder, long sinceMs, long placedMs) {
    Ledger.Entry.Builder entry =
        ledger
            .addEntriesBuilder()
            .setTask(node.id().a())
            .setHolder(holder.bytes())
            .setSinceMs(clock(sinceMs))
            .setPlacedMs(clock(placedMs));
    Place place = placement.placeOf(node);
    ByteString cut = place == null ? node.cut() : place.loans.hintedCut;
    if (cut != null && node.outcome() == null) {
      entry.setHintedCut(cut);
    }
    Outcome hint = node.isWanted() ? null : node.outcome();
    if (hint != null) {
      entry.setHint(hint);
      payloads.addAll(hint.getPayloadsList());
    }
    return entry;
  }

  private long clock(long localMs) {
    return Math.max(0, localMs - originMs);
  }

  static Ledger.Entry.Builder entry(Certified fact) {
    return entry(fact.taskId())
        .setFact(fact.fact())
        .setCost(fact.cost().wire().clearWorkRegained());
  }

  private static Ledger.Entry.Builder entry(Hash taskId) {
    return Ledger.Entry.newBuilder().setTask(taskId.a());
  }
}
