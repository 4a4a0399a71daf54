package quarry.core.keepers.record;

import java.util.BitSet;
import quarry.model.inputs.InputIndex;

/**
 * Which seats keep which segments of a job's inputs.
 *
 * <p>Invariant: at most b + c seats lack a segment. A job is saved with 2b + 2c + 1 receipts, so at
 * least b + c + 1 of those stand for each segment, and one is left after b liars and c losses.
 */
public final class Stripes {
  private Stripes() {}

  public static BitSet holders(FaultTolerance faultTolerance, int segments, int segment) {
    return holders(faultTolerance, segments, segment, new BitSet());
  }

  /** With the next seats in place of those that are away. */
  public static BitSet holders(
      FaultTolerance faultTolerance, int segments, int segment, BitSet away) {
    int seats = faultTolerance.fullSize();
    int copies = segments == 1 ? seats : copies(faultTolerance);
    BitSet holders = new BitSet();
    for (int i = 0; i < seats && holders.cardinality() < copies; i++) {
      int seat = (segment + i) % seats;
      holders.set(seat, !away.get(seat));
    }
    return holders;
  }

  /** About how much of inputs of that size one seat keeps. */
  public static long shareBytes(FaultTolerance faultTolerance, long inputBytes) {
    return Math.min(
        inputBytes,
        inputBytes / faultTolerance.fullSize() * copies(faultTolerance)
            + 2L * InputIndex.SEGMENT_BYTES);
  }

  private static int copies(FaultTolerance faultTolerance) {
    return faultTolerance.fullSize() - faultTolerance.lying() - faultTolerance.crashed();
  }
}
