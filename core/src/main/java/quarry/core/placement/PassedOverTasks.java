package quarry.core.placement;

import java.util.LinkedHashMap;
import java.util.Map;
import quarry.core.graph.Node;
import quarry.core.graph.Root;

/**
 * Keeps a needless loop or tree of short steps from starving the tasks to its left. Loops and deep
 * tasks get cores first, and may never end. So once the task that a sequential run would be at has
 * long been passed over, it and its successors lead their root's other tasks for a while.
 */
final class PassedOverTasks {
  private static final long WAIT_MS = 10_000;

  /** Not for good, since in an {@code any} it may be the left task that never ends. */
  private static final long LEAD_MS = 3 * WAIT_MS;

  private record Lead(Node node, long untilMs) {}

  private final Placement placement;
  private final Map<Root, Lead> leads = new LinkedHashMap<>(0);

  PassedOverTasks(Placement placement) {
    this.placement = placement;
  }

  boolean anyLeads() {
    return !leads.isEmpty();
  }

  boolean leads(Node node) {
    Lead lead = leads.get(node.root());
    return lead != null && lead.node == node;
  }

  void review(Root root) {
    Node first = root.node().firstUnfinished();
    Place place = placement.placeOf(first);
    Lead lead = leads.get(root);
    if (lead != null) {
      promote(root, first, lead.untilMs);
    } else if (first.root() == root
        && place != null
        && place.isQueued()
        && root.servedMs() - place.readyMs >= WAIT_MS) {
      placement.site.env().monitor().count("work_tasks_passed_over", 1);
      promote(root, first, placement.site.nowMs() + LEAD_MS);
    }
  }

  /** Ends an event, before cores are filled. */
  void settle() {
    if (leads.isEmpty()) {
      return;
    }
    leads.keySet().removeIf(root -> root.node().isDropped() || root.node().root() != root);
    leads.values().removeIf(lead -> lead.untilMs <= placement.site.nowMs());
    new LinkedHashMap<>(leads).forEach(this::passOn);
  }

  private void passOn(Root root, Lead lead) {
    if (lead.node.isOpen() || lead.node.isDropped() || lead.node.outcome() != null) {
      promote(root, root.node().firstUnfinished(), lead.untilMs);
    }
  }

  private void promote(Root root, Node first, long untilMs) {
    Lead last = leads.put(root, new Lead(first, untilMs));
    Place place = placement.placeOf(first);
    if ((last == null || last.node != first) && place != null && place.isQueued()) {
      place.makeReady();
    }
  }
}
