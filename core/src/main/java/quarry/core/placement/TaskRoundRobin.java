package quarry.core.placement;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.core.graph.Node;
import quarry.core.graph.Root;
import quarry.core.kernel.Timings;

/**
 * Lets the tasks that a peer holds of one job take turns. The deepest goes first, but a loan to the
 * right of a failure may be deeper than any other and never end.
 */
final class TaskRoundRobin {
  private final Placement placement;
  private long rounds;
  private @Nullable Root lastServed;

  /** Its root is first already, and has still been passed over: by a chain's urgent steps. */
  private @Nullable Place owed;

  TaskRoundRobin(Placement placement) {
    this.placement = placement;
  }

  /** The order of a turn that is not urgent. */
  static long orderOf(Place place) {
    Root root = place.node.root();
    long round = root.round() + (root.isUnderDoubted(place.node) ? 1 : 0);
    place.isQueuedLast = place.node.isAhead();
    // A loop is never deep at first, and the trees to its right may be needless.
    int depth = place.queuedAs.isLink() ? Integer.MAX_VALUE : place.queuedAs.task().getDepth();
    return -(round << Integer.SIZE) + (place.isQueuedLast ? Integer.MAX_VALUE : 0) - depth;
  }

  boolean owes(Place place) {
    return place == owed;
  }

  boolean owesAny() {
    return owed != null && owed.state == Place.State.READY && owed.turn != null;
  }

  void started(Place place) {
    lastServed = place.node.root();
    lastServed.served(placement.site.nowMs());
    owed = place == owed ? null : owed;
  }

  /** Puts the root first if it has long been passed over. {@code nodes} are its own. */
  void review(Root root, List<Node> nodes) {
    nodes.forEach(this::advanceIfReached);
    long nowMs = placement.site.nowMs();
    if (lastServed == null
        || lastServed.servedMs() - root.servedMs() < Timings.PASSED_OVER_MS
        || owesAny()) {
      return;
    }
    List<Place> queued =
        nodes.stream()
            .filter(node -> node.root() == root)
            .map(placement::placeOf)
            .filter(Objects::nonNull)
            .filter(place -> place.state == Place.State.READY && place.turn != null)
            .toList();
    if (queued.stream().anyMatch(place -> nowMs - place.sinceMs >= Timings.PASSED_OVER_MS)) {
      if (rounds > 0 && root.round() == rounds) {
        owed = Collections.max(queued, Comparator.comparingInt(it -> it.node.task().getDepth()));
      } else {
        root.setRound(++rounds);
      }
      queued.forEach(Place::makeReady);
    }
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
