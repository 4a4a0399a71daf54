package quarry.core.kernel;

import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;

/**
 * How many bytes each member may make this peer keep or work through. One who is within it may
 * overdraw it once, so a single large message is never refused.
 */
public final class ByteQuota {
  private static final int MAX_OWNERS = 1024;

  private final Clock clock;
  private final long bytes;
  private final long periodMs;
  private final Lru<OwnerId, RateLimit> limits = new Lru<>(MAX_OWNERS);

  /** So many {@code bytes} at once, and as many again in each period. */
  public ByteQuota(Clock clock, long bytes, long periodMs) {
    this.clock = clock;
    this.bytes = bytes;
    this.periodMs = periodMs;
  }

  public boolean isSpent(OwnerId owner) {
    RateLimit limit = limits.get(owner);
    return limit != null && limit.delayMs(clock.nowMs()) > 0;
  }

  public void charge(OwnerId owner, long used) {
    limits
        .computeIfAbsent(owner, _ -> new RateLimit((double) periodMs / bytes, periodMs))
        .charge(clock.nowMs(), (double) used);
  }
}
