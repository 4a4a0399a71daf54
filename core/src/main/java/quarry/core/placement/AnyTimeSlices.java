package quarry.core.placement;

import java.util.Collection;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import quarry.core.graph.Node;
import quarry.model.Cuts;

/**
 * Keeps long searches from starving a short input of the same {@code any}. Cores go depth first, so
 * now and then one step, a trial, goes to the shallowest waiting task that could end the search.
 * What a trial spawns keeps that task's place in the queue, so the core returns to where it was.
 */
final class AnyTimeSlices {
  /** How long a task waits before it may have one. */
  private static final long WAIT_MS = 5_000;

  /** A step that lasts longer is inside one long call, and is given up. */
  private static final long LONGEST_MS = 2L * Cuts.LONGEST_MS;

  /** The n-th trial is followed by n such gaps, since each leaves more tasks in memory. */
  private static final long GAP_MS = 1_000;

  private static final Comparator<Place> SHALLOW_FIRST =
      Comparator.<Place>comparingInt(place -> place.node.task().getDepth())
          .thenComparingLong(place -> place.serial);

  private @Nullable Place current;
  private long count;
  private long nextMs = Long.MIN_VALUE;

  boolean has(Place place) {
    return place == current;
  }

  void tick(Collection<Place> places, long nowMs) {
    Place place = current;
    if (place == null && nowMs >= nextMs) {
      current = places.stream().filter(it -> isDue(it, nowMs)).min(SHALLOW_FIRST).orElse(null);
      if (current != null) {
        current.hadTrial = true;
        current.makeReady();
      }
    } else if (place != null && (place.turn == null || place.turn.ranMs(nowMs) > LONGEST_MS)) {
      current = null;
      nextMs = nowMs + ++count * GAP_MS;
      if (place.turn != null && place.loans.isEmpty()) {
        place.makeReady();
      }
    }
  }

  private static boolean isDue(Place place, long nowMs) {
    Node node = place.node;
    return place.state == Place.State.READY
        && !node.isWanted()
        && !place.hadTrial
        && nowMs - place.queuedAs.bornMs() >= WAIT_MS
        && !node.isRoot()
        && node.isDecisive()
        && !node.isHeldBack();
  }
}
