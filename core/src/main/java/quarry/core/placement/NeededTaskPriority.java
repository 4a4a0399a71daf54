package quarry.core.placement;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.graph.Root;
import quarry.core.kernel.Timings;

/**
 * Keeps needless tasks from starving a needed one. A task to the right of a failure may never end,
 * and enough of those hold every core. So the task that a sequential run would start next takes
 * turns with any step of its job that has run far longer than those that ended.
 */
final class NeededTaskPriority {
  private final Placement placement;

  /** The roots whose next tasks overtake at once, since one has waited in vain for any core. */
  private final Set<Root> starved = new LinkedHashSet<>(0);

  NeededTaskPriority(Placement placement) {
    this.placement = placement;
  }

  /** {@code running} are the job's steps here, under any root. */
  void review(Root root, Collection<Place> running) {
    long nowMs = placement.jobContext.nowMs();
    long overlongMs = Timings.OVERLONG_MS + 2 * placement.jobContext.times().longestMs();
    if (running.stream()
        .allMatch(it -> Objects.requireNonNull(it.queuedStep).ranMs(nowMs) < overlongMs)) {
      starved.clear();
      return;
    }
    Place first = queuedFirst(root);
    if (first != null && nowMs - first.node.bornMs() >= Timings.OVERLONG_MS) {
      starved.add(root);
    }
  }

  /** Ends an event, before cores are filled. */
  void settle() {
    if (starved.isEmpty()) {
      return;
    }
    starved.removeIf(root -> root.node().isDropped() || root.node().root() != root);
    for (Root root : starved) {
      Place first = queuedFirst(root);
      if (first != null && !first.overtakes) {
        first.overtakes = true;
        first.makeReady();
      }
    }
  }

  private @Nullable Place queuedFirst(Root root) {
    Place place = placement.placeOf(root.node().firstUnfinished());
    return place != null && place.isQueued() ? place : null;
  }
}
