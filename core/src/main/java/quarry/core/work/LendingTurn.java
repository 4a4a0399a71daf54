package quarry.core.work;

import java.util.HashSet;
import java.util.Set;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;

/**
 * When a keeper that is not the first may lend a root. In a full grid every keeper's deadline
 * passes before a core is free, so the turns are counted again from when one is. Meanwhile the
 * others say who holds the root, and whether they find that holder late too.
 */
final class LendingTurn {
  /** Enough for the keeper before this one to find a thief, and say so. */
  private static final long STAGGER_MS = 250;

  private final Clock clock;
  private final int liars;
  private final Runnable askOthers;
  private final Set<PeerId> objectors = new HashSet<>(0);
  private long beginsMs = Long.MIN_VALUE;
  private long endsMs = Long.MIN_VALUE;

  /** It doubles, or thieves that come seldom would never meet a turn. */
  private long lastsMs = Timings.TICK_MS;

  LendingTurn(Clock clock, int collusion, Runnable askOthers) {
    this.clock = clock;
    this.askOthers = askOthers;
    liars = Math.max(1, collusion);
  }

  /** A core is free. Says whether the root may go to it. */
  boolean claim(int rank) {
    long nowMs = clock.nowMs();
    if (rank > 0 && nowMs >= endsMs) {
      lastsMs = isOverruled() ? lastsMs : 2 * lastsMs;
      beginsMs = nowMs + rank * STAGGER_MS;
      endsMs = beginsMs + lastsMs;
      objectors.clear();
      askOthers.run();
      // Any event has the root offered again.
      clock.after(beginsMs - nowMs, () -> {});
    }
    return !isAwaited();
  }

  boolean isAwaited() {
    return clock.nowMs() < (isOverruled() ? endsMs : beginsMs);
  }

  /** That keeper has a holder that is not late. */
  void object(PeerId keeper) {
    if (clock.nowMs() < endsMs) {
      objectors.add(keeper);
    }
  }

  /** The root has a holder that is not late. */
  void end() {
    beginsMs = Long.MIN_VALUE;
    endsMs = Long.MIN_VALUE;
    lastsMs = Timings.TICK_MS;
    objectors.clear();
  }

  /** Then an honest keeper would not follow a backup, and will make one in time. */
  private boolean isOverruled() {
    return objectors.size() > liars;
  }
}
