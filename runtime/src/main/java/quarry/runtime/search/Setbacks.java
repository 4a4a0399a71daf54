package quarry.runtime.search;

import org.jspecify.annotations.Nullable;
import quarry.model.Join;
import quarry.wire.Outcome;

/**
 * One step's view of the probes that this worker has seen fail. Without them, one failure would
 * make a search take exponential time.
 */
final class Setbacks {
  /** How many plies the failure that was found last takes. */
  int height;

  private final Memory memory;
  private final Table.Cursor endless;
  private final Results failures;
  private @Nullable Outcome latest;

  Setbacks(Memory memory) {
    this.memory = memory;
    endless = memory.tables().large().cursor();
    failures = memory.tables().results();
  }

  /** What it gives to ask of the position with that print whether its score is above a number. */
  @Nullable Outcome find(long high, long low, int above, int ply) {
    if (!memory.hasSetbacks) {
      return null;
    }
    height = 0;
    if (endless.find(asked(high, above), asked(low, above))) {
      return Join.ENDLESS;
    }
    Results.Result found = failures.get(asked(high, above), asked(low, above));
    if (found == null || ply + found.height() > Visit.MAX_PLIES) {
      return null;
    }
    height = found.height();
    latest = (Outcome) found.held();
    return latest;
  }

  /** Give it {@link Join#ENDLESS} only for a probe that has no other outcome at any ply. */
  @SuppressWarnings("ReferenceEquality") // One failure is passed up through many positions.
  void put(long high, long low, int above, Outcome failure, int plies, long fuel) {
    memory.hasSetbacks = true;
    if (failure.equals(Join.ENDLESS)) {
      endless.put(asked(high, above), asked(low, above), 0, 0, 0, fuel);
    } else {
      long bytes = failure == latest ? 0 : failure.getSerializedSize();
      failures.put(
          asked(high, above), asked(low, above), new Results.Result(failure, bytes, plies));
      latest = failure;
    }
  }

  /** One half of the print of a question about a position. */
  static long asked(long half, int above) {
    return half + (2L * above + 1) * 0x9E3779B97F4A7C15L;
  }
}
