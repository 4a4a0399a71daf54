package quarry.core.placement;

import java.util.Collection;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import quarry.core.graph.Node;
import quarry.model.Cuts;

/**
 * Keeps long searches from starving a short input of the same {@code any}. Cores go depth first, so
 * now and then one step, a trial, goes to the shallowest waiting task that could end the search.
 * What a trial spawns keeps that task's place in the queue, so the core returns to where it was. If
 * every core is inside a long call, the trial takes turns with one of them.
 */
final class AnyTimeSlices {
  /** How long a task waits before it may have one. */
  private static final long WAIT_MS = 5_000;

  /** A step that lasts longer is inside one long call, and is given up. Each retry doubles it. */
  private static final long LONGEST_MS = 2L * Cuts.LONGEST_MS;

  private static final int MAX_DOUBLINGS = 12;

  /** The n-th trial is followed by n such gaps, since each leaves more tasks in memory. */
  private static final long GAP_MS = 100;

  /** A pause comes to last so many times its trial, which leaves trials a tenth of one core. */
  private static final int PAUSE_PER_TRIAL = 9;

  /** Each try counts as a level, so that neither a long call nor a deep tree gets them all. */
  private static final Comparator<Place> SHALLOW_FIRST =
      Comparator.<Place>comparingInt(place -> place.node.task().getDepth() + place.trials)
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
        current.trials++;
        current.makeReady();
      }
    } else if (place != null) {
      review(place, nowMs);
    }
  }

  private void review(Place trial, long nowMs) {
    long allowedMs = LONGEST_MS << Math.min(trial.trials - 1, MAX_DOUBLINGS);
    long ranMs =
        trial.queuedStep == null ? trial.node.spentMicros() / 1000 : trial.queuedStep.ranMs(nowMs);
    if (trial.queuedStep == null || ranMs > allowedMs) {
      current = null;
      count++;
      // A thief may have taken the task, and can claim any time.
      long pauseMs = Math.min(count, PAUSE_PER_TRIAL) * Math.clamp(ranMs, 0, allowedMs);
      nextMs = nowMs + Math.max(count * GAP_MS, pauseMs);
      if (trial.queuedStep != null && trial.loans.isEmpty()) {
        trial.makeReady();
      }
    }
  }

  private static boolean isDue(Place place, long nowMs) {
    Node node = place.node;
    return place.state == Place.State.READY
        && !node.isWanted()
        && nowMs - place.queuedAs.bornMs() >= WAIT_MS
        && !node.isRoot()
        && node.isDecisive()
        && !node.isHeldBack();
  }
}
