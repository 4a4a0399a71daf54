package quarry.core.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.graph.Node;
import quarry.core.kernel.Invariant;
import quarry.core.kernel.Timings;
import quarry.core.loans.Loan;

/**
 * Counts how long the tasks under one root have waited, so that a simulation fails if a wait
 * outlives its bound. Backups would otherwise hide that. It counts ticks, which a sleep stops.
 */
public final class WaitBounds {
  /** For a busy thread, and for a tick's jitter. */
  private static final int SLACK_TICKS = 20;

  private enum Kind {
    FOR_A_PLACE(0),
    FOR_ITS_HOMES(2 * Timings.READ_MS),
    FOR_A_SILENT_HOLDER(Timings.LOST_TICKS * Timings.TICK_MS),
    FOR_A_RETRY(2 * Timings.LAST_RETRY_MS);

    final long maxTicks;

    Kind(long maxMs) {
      maxTicks = maxMs / Timings.TICK_MS + SLACK_TICKS;
    }
  }

  private record Wait(Kind kind, long serial, long sinceMs) {}

  private final Placement placement;
  private Map<Wait, Integer> ticks = Map.of();

  public WaitBounds(Placement placement) {
    this.placement = placement;
  }

  public void tick(List<Node> nodes) {
    Map<Wait, Integer> next = new HashMap<>(0);
    for (Node node : nodes) {
      Place place = placement.placeOf(node);
      Kind kind = place == null ? null : kindOf(place);
      if (place != null && kind != null) {
        Wait wait = new Wait(kind, place.serial, place.sinceMs);
        next.put(wait, ticks.getOrDefault(wait, 0) + 1);
      }
    }
    ticks = next;
  }

  public void checkInvariants() {
    ticks.forEach((wait, count) ->
        Invariant.holds(count <= wait.kind().maxTicks, "a task's wait ends: " + wait.kind()));
  }

  /** A wait for a core has no bound, and one for a holder that answers ends in a backup. */
  private static @Nullable Kind kindOf(Place place) {
    return switch (place.state) {
      case NOWHERE -> Kind.FOR_A_PLACE;
      case READING -> Kind.FOR_ITS_HOMES;
      case ASIDE -> Kind.FOR_A_RETRY;
      case LENT ->
          !place.loans.isParked() && place.loans.all().stream().allMatch(Loan::isSilent)
              ? Kind.FOR_A_SILENT_HOLDER
              : null;
      case READY, FETCHING, RUNNING -> null;
    };
  }
}
