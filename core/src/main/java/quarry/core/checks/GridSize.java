package quarry.core.checks;

import java.time.Duration;
import quarry.core.kernel.Clock;
import quarry.core.members.Members;

/** Tells whether this peer has lately lost sight of most of the grid. */
final class GridSize {
  /** After so long, those who are left count as the grid. */
  private static final long PEAK_MS = Duration.ofMinutes(15).toMillis();

  private final Clock clock;
  private final Members members;
  private int peak;

  /** When over half of the peak were last in sight. */
  private long wholeMs;

  GridSize(Clock clock, Members members) {
    this.clock = clock;
    this.members = members;
  }

  void tick() {
    peak = Math.max(members.size(), isPeakOld() ? 0 : peak);
    if (!hasHalved()) {
      wholeMs = clock.nowMs();
    }
  }

  boolean hasHalved() {
    return 2 * members.size() < peak && !isPeakOld();
  }

  private boolean isPeakOld() {
    return clock.nowMs() - wholeMs > PEAK_MS;
  }
}
