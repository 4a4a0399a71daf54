package quarry.core.placement;

import java.util.ArrayList;
import java.util.List;
import quarry.core.facts.Certified;
import quarry.core.graph.Chains;
import quarry.core.graph.Node;
import quarry.core.graph.Root;
import quarry.wire.Ledger;
import quarry.wire.Payload;

/**
 * A chain's checkpoint: the certified facts from its head to its latest link, and that link's
 * {@linkplain ChainStates state}. A chain whose state is lost goes back to one.
 */
public final class Checkpoints {
  private Checkpoints() {}

  /**
   * Offers the homes those of the chains under a root.
   *
   * @param ageMs counts its earlier holders' time too
   * @param isLast whether this peer is giving the root up
   */
  public static void offer(Placement placement, Root root, long ageMs, boolean isLast) {
    if (placement.graph.namedBytes() == 0) {
      return;
    }
    for (Node node : root.nodes()) {
      if (node.root() == root && node.outcome() == null && (node.isRoot() || !node.isTail())) {
        offer(placement.jobContext, node, ageMs - (node.bornMs() - root.sinceMs()), isLast);
      }
    }
  }

  private static void offer(JobContext jobContext, Node head, long ageMs, boolean isLast) {
    List<Certified> facts = new ArrayList<>(0);
    List<Certified> parts = List.of();
    Node last = head;
    for (Node link : Chains.openLinks(head)) {
      if (!(link.spawn() instanceof Certified spawn)) {
        break;
      }
      facts.addAll(parts);
      facts.add(spawn);
      last = link;
      // The next link is reached only through the outcomes of this one's other tasks.
      List<Node> children =
          link.subtree(it -> it == link).stream().skip(1).filter(it -> !it.isTail()).toList();
      parts =
          children.stream()
              .map(Node::evidence)
              .filter(Certified.class::isInstance)
              .map(Certified.class::cast)
              .toList();
      if (parts.size() < children.size()) {
        break;
      }
    }
    if (facts.isEmpty() || !Chains.isPastFirstLink(head, facts.getLast().fact().getGraph())) {
      return;
    }
    List<Payload> state = ChainStates.of(head, last);
    if (state.isEmpty()) {
      return;
    }
    Ledger checkpoint =
        Ledger.newBuilder()
            .addAllEntries(facts.stream().map(fact -> Ledgers.entry(fact).build()).toList())
            .addAllState(state)
            .addAllStock(jobContext.services().payloads().stock(state))
            .build();
    long reachedMs = ageMs - (jobContext.nowMs() - last.openedMs());
    if (jobContext
        .services()
        .checkpoints()
        .offer(jobContext.job(), head.id(), checkpoint, reachedMs, isLast)) {
      head.setStored();
    }
  }
}
