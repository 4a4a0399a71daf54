package quarry.core.checks;

import java.util.Map;
import quarry.core.cache.Lru;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;
import quarry.model.Hash;

/**
 * How long this peer's own items of each job have been, which bounds what a specimen may take. It
 * outlasts the peer's share of the job, since a lie may be proven long after that is done.
 */
final class ItemTimes {
  private static final long USUAL_MS = Timings.BATCH_MICROS / 1000;
  private static final long KEPT_MS = 600_000;
  private static final int KEPT_ITEM_TIMES = 16;

  private record Longest(long ms, long untilMs) {}

  private final Clock clock;
  private final Map<Hash, Longest> byScope = new Lru<>(256);

  ItemTimes(Clock clock) {
    this.clock = clock;
  }

  void ran(Job job, long ms) {
    if (ms > USUAL_MS) {
      long longestMs = Math.max(ms, longestMs(job));
      long keptMs = KEPT_MS + KEPT_ITEM_TIMES * longestMs;
      if (byScope.put(job.scope(), new Longest(longestMs, clock.nowMs() + keptMs)) == null) {
        forgetLater(job.scope(), keptMs);
      }
    }
  }

  long longestMs(Job job) {
    Longest longest = byScope.get(job.scope());
    return longest == null ? USUAL_MS : longest.ms();
  }

  private void forgetLater(Hash scope, long delayMs) {
    clock.after(
        delayMs,
        () -> {
          Longest longest = byScope.get(scope);
          if (longest != null && longest.untilMs() > clock.nowMs()) {
            forgetLater(scope, longest.untilMs() - clock.nowMs());
          } else {
            byScope.remove(scope);
          }
        });
  }
}
