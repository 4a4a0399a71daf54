package quarry.core.keepers;

import java.util.BitSet;
import quarry.core.identity.Identity;

/**
 * Which keepers of a committee this one finds lost. It counts ticks, not time, so that waking from
 * a sleep makes nobody look silent. A report of a death counts only once the keeper fails to
 * answer.
 */
final class Attendance {
  private static final int ABSENT_AFTER_ASKS = 2;
  private static final int SILENT_AFTER_ASKS = 8;
  private static final int ROLL_CALL_TICKS = 60;
  private static final int LOST_ROLL_CALL_TICKS = 10;

  private final Context context;
  private final Committee committee;
  private final int self;
  private final int[] unanswered;
  private final int[] quietTicks;
  private final BitSet leaving = new BitSet();
  private final BitSet doubted = new BitSet();

  Attendance(Context context, Committee committee, int self) {
    this.context = context;
    this.committee = committee;
    this.self = self;
    unanswered = new int[committee.shape().size()];
    quietTicks = new int[unanswered.length];
    doubted.set(0, unanswered.length);
  }

  void heard(int seat, boolean isLeaving) {
    unanswered[seat] = 0;
    quietTicks[seat] = 0;
    doubted.clear(seat);
    leaving.set(seat, isLeaving);
  }

  /** Has the keeper asked at the next tick. */
  void doubt(int seat) {
    doubted.set(seat);
  }

  /** The seats to ask for a stand in this tick. */
  BitSet tick(boolean askEveryone) {
    BitSet due = new BitSet();
    for (int seat = 0; seat < unanswered.length; seat++) {
      quietTicks[seat]++;
      if (seat != self && isDue(seat, askEveryone)) {
        due.set(seat);
        unanswered[seat] = Math.min(unanswered[seat] + 1, SILENT_AFTER_ASKS);
      }
    }
    return due;
  }

  boolean isLost(int seat) {
    return leaving.get(seat) || !context.env().trust().reliesOn(keeper(seat)) || isAway(seat);
  }

  /** Whether it is lost only by its own warning, and can still take part. */
  boolean isGoing(int seat) {
    return leaving.get(seat) && context.env().trust().reliesOn(keeper(seat)) && !isAway(seat);
  }

  boolean isAway(int seat) {
    return unanswered[seat] >= (isListed(seat) ? SILENT_AFTER_ASKS : ABSENT_AFTER_ASKS);
  }

  BitSet lost() {
    BitSet lost = new BitSet();
    for (int seat = 0; seat < unanswered.length; seat++) {
      lost.set(seat, isLost(seat));
    }
    return lost;
  }

  private boolean isDue(int seat, boolean askEveryone) {
    if (unanswered[seat] >= SILENT_AFTER_ASKS) {
      return quietTicks[seat] % (isListed(seat) ? LOST_ROLL_CALL_TICKS : ROLL_CALL_TICKS) == 0;
    }
    return askEveryone
        || doubted.get(seat)
        || unanswered[seat] > 0
        || quietTicks[seat] >= ROLL_CALL_TICKS
        || !isListed(seat);
  }

  private boolean isListed(int seat) {
    return context.members().isAlive(keeper(seat).peer());
  }

  private Identity keeper(int seat) {
    return committee.keepers().get(seat);
  }
}
