package quarry.core.graph;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import quarry.core.facts.RemainingGraph;
import quarry.wire.Graph;

/**
 * A chain is a task, its head, with the tails below it, its links: the segments of a simulation, or
 * the rounds of a job. Each link needs all those before it, so a step back can cost the whole.
 */
public final class Chains {
  private Chains() {}

  /** The topmost node that has this one as a link, as far up as its root. */
  public static Node headOf(Node node) {
    Node head = node;
    while (head.isTail() && !head.isRoot()) {
      head = Objects.requireNonNull(head.parent());
    }
    return head;
  }

  /** The node and the tails below it, as far as they have spawned. */
  public static List<Node> openLinks(Node head) {
    List<Node> links = new ArrayList<>(1);
    for (Node link = head; link != null && link.branches != null; ) {
      links.add(link);
      Branches branches = link.branches;
      link =
          RemainingGraph.isTail(branches.graph(), branches.last())
              ? link.child(branches.last())
              : null;
    }
    return links;
  }

  /** Whether the graph is that of a later link than the head's own step gives. */
  public static boolean isPastFirstLink(Node head, Graph graph) {
    return RemainingGraph.leastDepth(graph) > head.task.getDepth() + 1L;
  }

  /** Whether this graph of an open node leaves less to do than the last of its links here. */
  public static boolean isFurther(Graph graph, Node node) {
    List<Node> links = openLinks(node);
    return node.outcome == null
        && !links.isEmpty()
        && RemainingGraph.isBehind(Objects.requireNonNull(links.getLast().branches).graph(), graph);
  }
}
