package quarry.core.graph;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Certified;
import quarry.core.facts.Evidence;
import quarry.core.facts.OwnEvidence;
import quarry.core.facts.RemainingGraph;
import quarry.core.job.Job;
import quarry.core.kernel.Network;
import quarry.core.kernel.Timings;

/** Gathers the sound evidence below a node into one claim about it, so that the rest can go. */
public final class Folding {
  /** One claim's certificates must fit in a message with room to spare. */
  private static final long MAX_BYTES = 4 << 20;

  /** A claim's holder and its checker each hash the inputs of its tasks in one go. */
  private static final long MAX_INPUT_BYTES = 128 << 20;

  /** The next claim carries the smaller graph, and its own certificates. */
  private static final long MAX_GRAPH_BYTES = Network.MAX_MESSAGE_BYTES - 2 * MAX_BYTES;

  private static final long MIN_COMPACTED_BYTES = 256 << 10;
  private static final int MIN_COMPACTED_LINKS = 8;

  /** A smaller graph for a node, and the last of its tails that has gone into that. */
  public record Shortcut(OwnEvidence claim, Node lastLink) {}

  private final Predicate<Node> isAsked;
  private final OwnEvidence.Parts parts = new OwnEvidence.Parts();
  private long ownWeight;
  private long inputBytesLeft = MAX_INPUT_BYTES;

  /** What the settled tasks take in their graphs. */
  private long freedBytes;

  /** What the first spawn takes, which only the runtime limits. The cap is on all the rest. */
  private long spawnBytes = -1;

  private Folding(Predicate<Node> isAsked) {
    this.isAsked = isAsked;
  }

  /** The outcome of a joined node, if all that it rests on is certified, or own and small. */
  static @Nullable OwnEvidence outcome(Job job, Branches branches, Predicate<Node> isAsked) {
    Folding folding = new Folding(isAsked);
    for (int i = 0; i <= branches.last(); i++) {
      Edge edge = branches.edge((branches.blocker + i) % (branches.last() + 1));
      if (edge != null && !folding.isSettled(edge)) {
        branches.blocker = edge.vertex;
        return null;
      }
    }
    if (branches.isUncheckable || !folding.add(branches)) {
      return null;
    }
    OwnEvidence ownEvidence = folding.parts.derive(job, branches.node.task);
    branches.isUncheckable = ownEvidence == null;
    return ownEvidence != null && ownEvidence.fact().hasOutcome() ? ownEvidence : null;
  }

  /**
   * A smaller graph for an open node, if that is worth a check. Without it each round of a long
   * computation, and each finished task of a large graph, would stay in memory and in every ledger,
   * and all would be checked in one piece at the end.
   *
   * @param isAsked whether a node's own evidence is on its way to a checker
   */
  public static @Nullable Shortcut compacted(Job job, Node top, Predicate<Node> isAsked) {
    if (top.branches == null
        || top.sound() == null
        || !top.wanted
        || top.branches.isUncheckable
        || isAsked.test(top)
        || !(top.branches.isShortcutDue || mayPay(top.branches))) {
      return null;
    }
    Folding folding = new Folding(isAsked);
    int links = 0;
    Branches last = top.branches;
    for (Branches next = last; next != null; next = folding.tail(last)) {
      last = next;
      links++;
      if (!folding.add(next)) {
        break;
      }
    }
    long graphBytes = last.graph().getSerializedSize();
    boolean pays =
        top.branches.isShortcutDue
            || links >= MIN_COMPACTED_LINKS
            || folding.isFull()
            || folding.parts.bytes() >= Math.max(MIN_COMPACTED_BYTES, 2 * graphBytes)
            || folding.freedBytes >= Math.max(MIN_COMPACTED_BYTES, graphBytes / 2);
    top.branches.isShortcutDue = false;
    if (!pays) {
      return null;
    }
    OwnEvidence ownEvidence = folding.parts.derive(job, top.task);
    if (ownEvidence == null
        || RemainingGraph.bytesOf(ownEvidence.fact().getGraph()) > MAX_GRAPH_BYTES) {
      // With room for more facts, a later claim may leave less.
      top.branches.isUncheckable = ownEvidence == null || folding.isFull();
      return null;
    }
    return ownEvidence.fact().getGraph().equals(top.branches.graph())
        ? null
        : new Shortcut(ownEvidence, last.node);
  }

  /** Most nodes have a few children and no open tail, and are passed over at once. */
  private static boolean mayPay(Branches branches) {
    Edge tail = branches.edge(branches.last());
    return branches.last() > MIN_COMPACTED_LINKS * MIN_COMPACTED_LINKS
        || (tail != null && tail.child.isOpen())
        || branches.edges().stream().mapToLong(it -> it.child.task.getInput().size()).sum()
            > MAX_INPUT_BYTES;
  }

  /** What the last vertex has spawned, if all else in the graph is settled. */
  private @Nullable Branches tail(Branches branches) {
    Edge tail = branches.edge(branches.last());
    if (tail == null || !tail.child.isTail() || isAsked.test(tail.child)) {
      return null;
    }
    BitSet proof = branches.proof(tail.vertex);
    boolean follows =
        branches.edges().stream()
            .allMatch(edge -> edge == tail || !proof.get(edge.vertex) || isSettled(edge));
    return follows ? tail.child.branches : null;
  }

  private boolean isFull() {
    return parts.bytes() - spawnBytes > MAX_BYTES || inputBytesLeft < 0;
  }

  private boolean isSettled(Edge edge) {
    Node child = edge.child;
    return (child.evidence instanceof Certified
            || (child.evidence instanceof OwnEvidence
                && child.isFoldable()
                && !isAsked.test(child)))
        && Objects.equals(child.outcome, edge.told);
  }

  /** In a large graph, the tasks that use its values up go before those that would add more. */
  private static List<Edge> inFoldingOrder(Branches branches) {
    List<Edge> edges = branches.edges();
    if (branches.graph().getSerializedSize() <= MAX_BYTES) {
      return edges;
    }
    var byUse = edges.stream().collect(Collectors.partitioningBy(branches::holdsInputOf));
    return Stream.of(true, false)
        .flatMap(uses -> byUse.getOrDefault(uses, List.of()).stream())
        .toList();
  }

  /** Adds the spawn and the settled children, and says whether they all fitted. */
  private boolean add(Branches branches) {
    if (!(branches.spawn instanceof Evidence.Sound spawn)) {
      return false;
    }
    parts.add(spawn);
    spawnBytes = spawnBytes < 0 ? parts.bytes() : spawnBytes;
    ownWeight += spawn instanceof OwnEvidence ownEvidence ? ownEvidence.weight() : 0;
    for (Edge edge : inFoldingOrder(branches)) {
      if (ownWeight > Timings.BATCH_MICROS || isFull()) {
        return false;
      } else if (edge.child.evidence instanceof OwnEvidence check && edge.child.isVouched()) {
        parts.addWitness(branches.node.id, edge.vertex, check);
      } else if (edge.child.evidence instanceof Evidence.Sound sound && isSettled(edge)) {
        parts.add(sound);
        if (edge.child.parents.getFirst() == edge) {
          inputBytesLeft -= OwnEvidence.largeInputBytes(edge.child.task);
        }
        freedBytes += edge.child.task.getBody().size();
        ownWeight += sound instanceof OwnEvidence ownEvidence ? ownEvidence.weight() : 0;
      }
    }
    return ownWeight <= Timings.BATCH_MICROS;
  }
}
