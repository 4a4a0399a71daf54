package quarry.core.placement;

import quarry.core.graph.Node;
import quarry.core.kernel.Timings;
import quarry.wire.Vertex;

/** How long one job's steps have been. */
public final class StepTimes {
  private long longestMs;
  private long joinMicros;
  private boolean hasSeenOutcome;

  /** Of those that have finished. A running one is not passed on, as it may be hung. */
  public long longestMs() {
    return longestMs;
  }

  /** Takes a peer's word, up to a point. */
  public void heard(long stepMs) {
    longestMs = Math.max(longestMs, Math.min(stepMs, Timings.LONGEST_STEP_MS / 2));
  }

  /** Until then, nothing shows how long its leaves are. */
  boolean hasSeenOutcome() {
    return hasSeenOutcome;
  }

  void sawOutcome() {
    hasSeenOutcome = true;
  }

  void ran(Node node, long micros) {
    longestMs = Math.max(longestMs, micros / 1000);
    if (node.kind() != Vertex.Kind.SPAWN && !node.isTail()) {
      joinMicros += (micros - joinMicros) / 4;
    }
  }

  /** Whether its waiting tasks have lately been long enough to be worth moving. */
  boolean hasHeavyJoins() {
    return joinMicros > Timings.HEAVY_JOIN_MICROS;
  }
}
