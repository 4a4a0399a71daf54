package quarry.core.placement;

import org.jspecify.annotations.Nullable;
import quarry.core.graph.Root;
import quarry.core.kernel.Timings;

/** Counts a peer once among a job's peers at work, however many of its tasks it holds. */
final class PeerCount {
  private @Nullable Root counted;
  private long countedMs;

  boolean countsUnder(Root root, boolean isAtWork, long nowMs) {
    if (root == counted
        || counted == null
        || counted.node().isDropped()
        || nowMs - countedMs > 2 * Timings.TICK_MS) {
      counted = isAtWork ? root : null;
      countedMs = nowMs;
    }
    return root == counted;
  }
}
