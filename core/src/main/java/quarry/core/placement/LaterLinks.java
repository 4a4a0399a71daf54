package quarry.core.placement;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Certified;
import quarry.core.facts.Facts;
import quarry.core.facts.RemainingGraph;
import quarry.core.graph.Chains;
import quarry.core.graph.Node;
import quarry.core.graph.TaskGraph;
import quarry.core.payloads.Payloads;
import quarry.wire.Graph;
import quarry.wire.Payload;

/**
 * Moves a task on to a certified graph that is further than this peer has come. A first step takes
 * no time, so a holder has often begun again before a slow home answers.
 */
final class LaterLinks {
  private final JobContext jobContext;
  private final TaskGraph graph;
  private final BiPredicate<Node, Graph> mayOpen;

  /**
   * The deepest graph that each reading has shown. A holder that had begun again is believed before
   * any home, and would hide it.
   */
  private final Map<Node, Certified> deepest = new LinkedHashMap<>(0);

  LaterLinks(JobContext jobContext, TaskGraph graph, BiPredicate<Node, Graph> mayOpen) {
    this.jobContext = jobContext;
    this.graph = graph;
    this.mayOpen = mayOpen;
  }

  void note(Node node, Certified spawn) {
    if (Chains.isPastFirstLink(node, spawn.fact().getGraph())
        && jobContext.store().isUsable(spawn)) {
      deepest.merge(node, spawn, (old, _) -> depthOf(spawn) > depthOf(old) ? spawn : old);
    }
  }

  /** Offers each once what was believed has shown how far it leads, so that no rival cut wins. */
  void review(Predicate<Node> awaitsCut) {
    deepest.keySet().removeIf(node -> node.isDropped() || node.outcome() != null);
    for (Node node : List.copyOf(deepest.keySet())) {
      if (node.isOpen() && !awaitsCut.test(node)) {
        offer(node, deepest.remove(node));
      }
    }
  }

  /**
   * Says whether the graph is further. A chain goes on as it is until that one's state has come.
   */
  boolean offer(Node node, @Nullable Certified fact) {
    if (fact == null || !isAhead(node, fact)) {
      return false;
    }
    List<Payload> state = Facts.payloads(fact.fact());
    Payloads payloads = jobContext.services().payloads();
    if (!Chains.isPastFirstLink(Chains.headOf(node), fact.fact().getGraph())
        || payloads.missingBytes(state) == 0) {
      graph.accept(node, fact);
      return true;
    }
    Payloads.Hold[] hold = new Payloads.Hold[1];
    Runnable end =
        () -> {
          if (payloads.missingBytes(state) == 0 && isAhead(node, fact)) {
            graph.accept(node, fact);
          }
          hold[0].release();
        };
    // Through the work core's clock, which ends the event.
    hold[0] = payloads.fetch(jobContext.job(), state, _ -> jobContext.env().clock().after(0, end));
    return true;
  }

  private boolean isAhead(Node node, Certified fact) {
    Graph later = fact.fact().getGraph();
    return !node.isDropped()
        && jobContext.store().isUsable(fact)
        && (node.isOpen() ? Chains.isFurther(later, node) : mayOpen.test(node, later));
  }

  private static int depthOf(Certified spawn) {
    return RemainingGraph.leastDepth(spawn.fact().getGraph());
  }
}
