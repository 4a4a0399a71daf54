package quarry.core.keepers.depots;

import quarry.core.keepers.storage.KeeperContext;

/**
 * Says when a peer that no depot serves may ask the keepers itself. The wait grows with the grid,
 * so the keepers get the same few tries however many peers are waiting. A peer that they serve
 * quickly keeps its turn, and so those who ask grow fewer as the keepers grow slower.
 */
final class KeeperTurn {
  /** The whole grid makes at most 50 tries a second. */
  private static final long WAIT_MS_PER_PEER = 20;

  /** A longer time between two looks was not all spent waiting. */
  private static final long LONGEST_LOOK_MS = 10_000;

  private static final long QUICK_MS = 3_000;

  private final KeeperContext context;
  private double waitedPart;
  private long lookedMs = Long.MIN_VALUE;
  private boolean isHeld;

  KeeperTurn(KeeperContext context) {
    this.context = context;
  }

  boolean isHeld() {
    return isHeld;
  }

  /** Call it every few seconds while waiting. */
  boolean take() {
    long nowMs = context.nowMs();
    if (lookedMs == Long.MIN_VALUE) {
      waitedPart = context.env().random().nextDouble();
    } else if (!isHeld) {
      double wholeMs = (double) WAIT_MS_PER_PEER * context.members().size();
      waitedPart += (double) Math.min(nowMs - lookedMs, LONGEST_LOOK_MS) / wholeMs;
    }
    lookedMs = nowMs;
    if (waitedPart < 1) {
      return isHeld;
    }
    waitedPart = 0;
    return true;
  }

  void ended(boolean isServed, long begunMs) {
    isHeld = isServed && context.nowMs() - begunMs < QUICK_MS;
  }
}
