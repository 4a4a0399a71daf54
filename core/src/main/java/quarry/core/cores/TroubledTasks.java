package quarry.core.cores;

import quarry.core.cache.Lru;
import quarry.core.kernel.Clock;
import quarry.model.Hash;

/** Since when tasks have given trouble. A job comes and goes here between their tries. */
public final class TroubledTasks {
  private final Lru<Hash, Long> sinceMs = new Lru<>(16_384);
  private final Clock clock;

  TroubledTasks(Clock clock) {
    this.clock = clock;
  }

  /** Notes that its trouble is at least so old. */
  public void note(Hash taskId, long ageMs) {
    sinceMs.merge(taskId, clock.nowMs() - ageMs, Math::min);
  }

  /** 0 if it has given none. */
  public long ageMs(Hash taskId) {
    return clock.nowMs() - sinceMs.getOrDefault(taskId, clock.nowMs());
  }
}
