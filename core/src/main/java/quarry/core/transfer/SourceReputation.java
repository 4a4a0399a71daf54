package quarry.core.transfer;

/** How a peer has served this one lately, over all downloads. */
final class SourceReputation {
  private static final long FIRST_WINDOW_BYTES = 512 << 10;

  /** A link carries less in one round trip, and more would only wait in the sender's heap. */
  private static final long MAX_WINDOW_BYTES = 5 << 18;

  /** A source's queue may hold a part about this long, besides the time of its own bytes. */
  private static final long QUEUE_MS = 100;

  private static final long QUICK_BYTES_PER_MS = 4096;
  private static final long ALLOWANCE_MS = 400;

  /** Several fit into a fetch's patience, or two lost messages would end it. Late answers count. */
  static final long LONGEST_ALLOWANCE_MS = 10_000;

  private static final long SLOW_BYTES_PER_MS = 1024;

  /** Small downloads have their own, so that they never wait for a large one. */
  private final Window small = new Window(FIRST_WINDOW_BYTES);

  private final Window large = new Window(FIRST_WINDOW_BYTES);

  /** How often its allowance has been doubled. The least slow sources are asked first. */
  int slowness;

  Window window(boolean isSmall) {
    return isSmall ? small : large;
  }

  /** How long the last of so many bytes may take, when the asker has so much patience left. */
  long allowanceMs(long queuedBytes, long leftMs) {
    long usualMs = ALLOWANCE_MS + queuedBytes / SLOW_BYTES_PER_MS;
    return Math.clamp(Math.min(leftMs, LONGEST_ALLOWANCE_MS), usualMs, usualMs << slowness);
  }

  void answered(Window window, int bytes, long tookMs) {
    long quickMs = QUEUE_MS + bytes / QUICK_BYTES_PER_MS;
    if (tookMs < quickMs) {
      window.limitBytes = Math.min(MAX_WINDOW_BYTES, window.limitBytes + bytes);
    } else if (tookMs > 2 * quickMs) {
      window.limitBytes = Math.max(1, window.limitBytes - bytes);
    }
    if (slowness > 0 && tookMs < (quickMs << slowness)) {
      slowness--;
    }
  }

  void failed(Window window, int maxSlowness) {
    window.limitBytes = 1;
    slowness = Math.min(maxSlowness, slowness + 1);
  }
}
