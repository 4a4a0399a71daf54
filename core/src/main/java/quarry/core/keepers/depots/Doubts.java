package quarry.core.keepers.depots;

import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;

/** The peers that have lately delayed a read, and so are asked last. Each relapse counts double. */
final class Doubts {
  private static final long FIRST_MS = 60_000;
  private static final long LONGEST_MS = 600_000;
  private static final int MAX_REMEMBERED = 256;

  private record Doubt(long untilMs, long lengthMs) {}

  private final Clock clock;
  private final Lru<PeerId, Doubt> doubts = new Lru<>(MAX_REMEMBERED);

  Doubts(Clock clock) {
    this.clock = clock;
  }

  boolean has(PeerId peer) {
    Doubt doubt = doubts.get(peer);
    return doubt != null && clock.nowMs() < doubt.untilMs;
  }

  void add(PeerId peer) {
    if (!has(peer)) {
      Doubt last = doubts.get(peer);
      boolean isRelapse = last != null && clock.nowMs() < last.untilMs + LONGEST_MS;
      long lengthMs =
          last != null && isRelapse ? Math.min(LONGEST_MS, 2 * last.lengthMs) : FIRST_MS;
      doubts.put(peer, new Doubt(clock.nowMs() + lengthMs, lengthMs));
    }
  }
}
