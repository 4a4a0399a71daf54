package quarry.runtime.search;

import org.jspecify.annotations.Nullable;
import quarry.model.Join;
import quarry.wire.Outcome;

/**
 * One step's view of what this worker has found by asking whether a position's score is above one
 * number, where {@link Scores} has no place for it: failures, and all that a {@link CyclicProbe}
 * finds. Without them, one failure or cycle would make a search take exponential time.
 */
final class Answers {
  private static final int NO = 0;
  private static final int YES = 1;
  private static final int ENDLESS = 2;
  private static final int UNKNOWN = 3;

  // What was found last: a failure or else a truth, and how many plies it takes.
  @Nullable Outcome failure;
  boolean isAbove;
  int height;

  private final Memory memory;
  private final Table.Cursor table;

  Answers(Memory memory) {
    this.memory = memory;
    table = memory.tables().large().cursor();
  }

  /** Whether it is known for the position with that print. */
  boolean find(long high, long low, int above) {
    if (!memory.hasSetbacks || !table.find(asked(high, above), asked(low, above))) {
      return false;
    }
    failure =
        table.value == ENDLESS ? Join.ENDLESS : table.value == UNKNOWN ? Probing.UNKNOWN : null;
    isAbove = table.value == YES;
    height = table.height;
    return true;
  }

  void put(long high, long low, int above, boolean truth, int plies, long fuel) {
    memory.hasSetbacks = true;
    table.put(asked(high, above), asked(low, above), truth ? YES : NO, 0, plies, fuel);
  }

  /** Give it {@link Join#ENDLESS} only for a probe that has no other outcome at any ply. */
  void put(long high, long low, int above, Outcome failed, int plies, long fuel) {
    memory.hasSetbacks = true;
    boolean isEndless = failed.equals(Join.ENDLESS);
    int value = isEndless ? ENDLESS : UNKNOWN;
    table.put(asked(high, above), asked(low, above), value, 0, isEndless ? 0 : plies, fuel);
  }

  /** One half of the print of a question about a position. */
  static long asked(long half, int above) {
    return half + (2L * above + 1) * 0x9E3779B97F4A7C15L;
  }
}
