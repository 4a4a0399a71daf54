package quarry.core.placement;

import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Certified;
import quarry.core.facts.Facts;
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

  LaterLinks(JobContext jobContext, TaskGraph graph, BiPredicate<Node, Graph> mayOpen) {
    this.jobContext = jobContext;
    this.graph = graph;
    this.mayOpen = mayOpen;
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
}
