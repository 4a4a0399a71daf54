package quarry.core.placement;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.graph.Node;
import quarry.core.graph.Root;
import quarry.core.kernel.Timings;

/**
 * The order of one job's tasks on this peer's cores. Loops go first, and then the deepest tasks.
 * But a task to the right of a failure may be either, and never end. So once the leftmost task of a
 * loan has long been passed over, its whole branch takes the lead.
 */
final class TaskOrder {
  private final Placement placement;

  /** No node has a greater one. */
  private long greatestLead;

  private long lastStartMs;
  private @Nullable Place longestWaiting;

  /**
   * It has the lead, and has still been passed over: by a chain's urgent steps. So it is urgent
   * too. No other is, since it would go before other researchers' steps.
   */
  private @Nullable Place owed;

  TaskOrder(Placement placement) {
    this.placement = placement;
  }

  /** The order of a step that is not urgent. */
  static long orderOf(Place place) {
    if (place.node.task().getSeat()) {
      return Long.MAX_VALUE;
    }
    place.isQueuedLast = place.node.isAhead();
    // A loop is never deep at first, and the trees to its right may be needless.
    int depth = place.queuedAs.isLink() ? Integer.MAX_VALUE : place.queuedAs.task().getDepth();
    long lead = place.node.lead() + (place.node.root().isUnderDoubted(place.node) ? 1 : 0);
    return -(lead << Integer.SIZE) + (place.isQueuedLast ? Integer.MAX_VALUE : 0) - depth;
  }

  boolean owes(Place place) {
    return place == owed;
  }

  boolean owesAny() {
    return owed != null && owed.isQueued();
  }

  void started(Place place) {
    lastStartMs = placement.jobContext.nowMs();
    place.node.root().served(lastStartMs);
    owed = place == owed ? null : owed;
  }

  /** Notes how long the root has been passed over. {@code nodes} are its own. */
  void review(Root root, List<Node> nodes, Collection<Place> running) {
    nodes.forEach(this::advanceIfReached);
    Node leftmost = root.leftmost(this::wantsCore);
    Place first = leftmost == null ? null : placement.placeOf(leftmost);
    if (first == null || !first.isQueued()) {
      return;
    }
    first.leftmostSinceMs = Math.min(first.leftmostSinceMs, placement.jobContext.nowMs());
    if (lastStartMs - waitsSinceMs(first) >= Timings.PASSED_OVER_MS
        && (longestWaiting == null || waitsSinceMs(first) < waitsSinceMs(longestWaiting))
        // Any input may end an "any", so none is more needed than another: see AnyTimeSlices.
        && (first.node.isWanted()
            || !first.node.isDecisive()
            || idleBranchOf(first.node, running).isRoot())) {
      longestWaiting = first;
    }
  }

  /**
   * Follows the reviews of all roots. Only one branch takes the lead, since each would else take it
   * from the one before. {@code running} are the job's steps under any root.
   */
  void tick(Collection<Place> running) {
    Place first = longestWaiting;
    longestWaiting = null;
    if (first != null && first.isQueued() && !running.isEmpty() && !owesAny()) {
      placement.jobContext.env().monitor().count("work_tasks_passed_over", 1);
      owed = greatestLead > 0 && first.node.lead() == greatestLead ? first : null;
      advance(idleBranchOf(first.node, running), greatestLead + 1 - first.node.lead());
    }
  }

  /** Until it was the leftmost, it rightly waited for its elders. */
  private static long waitsSinceMs(Place first) {
    return Math.max(first.sinceMs, first.leftmostSinceMs);
  }

  /** Moves a branch so far ahead of the job's other tasks. The order within it stays. */
  private void advance(Node branch, long by) {
    for (Node node : branch.subtree(it -> it.root() == branch.root())) {
      node.setLead(node.lead() + by);
      greatestLead = Math.max(greatestLead, node.lead());
      Place place = placement.placeOf(node);
      if (place != null && place.isQueued()) {
        place.makeReady();
      }
    }
  }

  private boolean wantsCore(Node node) {
    Place place = placement.placeOf(node);
    return place != null && place.queuedStep != null && !node.task().getSeat();
  }

  /** The highest node of the task's loan, at or above it, with no running step below. */
  private static Node idleBranchOf(Node task, Collection<Place> running) {
    Set<Node> busy = new HashSet<>();
    for (Place place : running) {
      for (Node node = place.node; node != null && busy.add(node); ) {
        node = node.isRoot() ? null : node.parent();
      }
    }
    Node branch = task;
    while (!branch.isRoot() && branch.parent() != null && !busy.contains(branch.parent())) {
      branch = Objects.requireNonNull(branch.parent());
    }
    return branch;
  }

  private void advanceIfReached(Node node) {
    Place place = placement.placeOf(node);
    if (place != null
        && place.isQueuedLast
        && place.state == Place.State.READY
        && !node.isAhead()) {
      place.isQueuedLast = false;
      place.makeReady();
    }
  }
}
