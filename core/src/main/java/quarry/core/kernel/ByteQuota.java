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

  /** When each owner's allowance is whole again. */
  private final Lru<OwnerId, Double> wholeMs = new Lru<>(MAX_OWNERS);

  /** So many {@code bytes} at once, and as many again in each period. */
  public ByteQuota(Clock clock, long bytes, long periodMs) {
    this.clock = clock;
    this.bytes = bytes;
    this.periodMs = periodMs;
  }

  public boolean isSpent(OwnerId owner) {
    Double untilMs = wholeMs.get(owner);
    return untilMs != null && untilMs > clock.nowMs() + periodMs;
  }

  public void charge(OwnerId owner, long used) {
    double nowMs = (double) clock.nowMs();
    double fromMs = Math.max(nowMs, wholeMs.getOrDefault(owner, nowMs));
    wholeMs.put(owner, fromMs + (double) used * periodMs / bytes);
  }
}
