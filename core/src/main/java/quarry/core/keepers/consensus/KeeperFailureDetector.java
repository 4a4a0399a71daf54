package quarry.core.keepers.consensus;

import static quarry.core.keepers.consensus.Fellows.ABSENT_AFTER_ASKS;
import static quarry.core.keepers.consensus.Fellows.SILENT_AFTER_ASKS;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.members.Member;

/**
 * Which keepers of a committee this one finds lost. It counts ticks, not time, so that waking from
 * a sleep makes nobody look silent. A report of a death counts only once the keeper fails to
 * answer. One that says that it cannot write is away too: it could say less by falling silent, so a
 * liar gains nothing.
 */
final class KeeperFailureDetector {
  private static final int ROLL_CALL_TICKS = 60;
  private static final int LOST_ROLL_CALL_TICKS = 10;

  /** This seat's watch on another. */
  private final class Watch implements Fellows.Watcher {
    final int seat;
    final Fellows.Fellow fellow;
    long askedBeat = -1;

    Watch(int seat) {
      this.seat = seat;
      fellow = fellows.watch(keeper(seat), this);
    }

    @Override
    public void changed(boolean isInDoubt) {
      if (isInDoubt) {
        doubted.set(seat);
      }
      stir.run();
    }
  }

  private final KeeperContext keeperContext;
  private final Fellows fellows;
  private final Runnable stir;
  private final @Nullable Watch[] watches;
  private final Committee committee;
  private final int[] unanswered;
  private final int[] quietTicks;
  private final int[] awayTicks;
  private final long[] unstoredBytes;
  private final BitSet leaving = new BitSet();
  private final BitSet unwritable = new BitSet();
  private final BitSet forGood = new BitSet();
  private final BitSet doubted = new BitSet();

  /** {@code stir} runs when it needs ticks. */
  KeeperFailureDetector(
      KeeperContext keeperContext, Fellows fellows, Committee committee, int self, Runnable stir) {
    this.fellows = fellows;
    this.stir = stir;
    this.keeperContext = keeperContext;
    this.committee = committee;
    unanswered = new int[committee.shape().fullSize()];
    quietTicks = new int[unanswered.length];
    awayTicks = new int[unanswered.length];
    unstoredBytes = new long[unanswered.length];
    doubted.set(0, unanswered.length);
    watches = new Watch[unanswered.length];
    for (int seat = 0; seat < watches.length; seat++) {
      watches[seat] = seat == self || committee.isVacant(seat) ? null : new Watch(seat);
    }
  }

  void close() {
    for (Watch watch : watches) {
      if (watch != null) {
        watch.fellow.unwatch(watch);
      }
    }
  }

  /** Whether no keeper is lost, or owes an answer. */
  boolean isCalm() {
    for (Watch watch : watches) {
      if (watch != null && (doubted.get(watch.seat) || unanswered[watch.seat] > 0)) {
        return false;
      }
    }
    return lost().isEmpty();
  }

  /** A keeper gives its seat up by a warning, or by having no room for the job's value. */
  void heard(int seat, boolean isLeaving, long unstored) {
    Watch watch = watches[seat];
    if (watch != null) {
      watch.fellow.heard(unanswered[seat] > 0 && watch.askedBeat == fellows.beats());
      if (unanswered[seat] >= ABSENT_AFTER_ASKS) {
        stir.run();
      }
    }
    unanswered[seat] = 0;
    quietTicks[seat] = 0;
    doubted.clear(seat);
    leaving.set(seat, isLeaving || unstored > 0);
    unstoredBytes[seat] = isLeaving ? 0 : Math.max(0, unstored);
  }

  void noteForGood(int seat, boolean isForGood) {
    forGood.set(seat, isForGood);
  }

  /** Says whether that is news. */
  boolean noteUnwritable(int seat, boolean isUnwritable) {
    boolean isNews = unwritable.get(seat) != isUnwritable;
    unwritable.set(seat, isUnwritable);
    return isNews;
  }

  /** Has the keeper asked at the next tick. */
  void doubt(int seat) {
    doubted.set(seat);
    stir.run();
  }

  /** The seats to ask for a stand in this tick, which comes so many beats after the last. */
  BitSet tick(boolean askEveryone, int beats) {
    BitSet due = new BitSet();
    for (int seat = 0; seat < unanswered.length; seat++) {
      quietTicks[seat]++;
      awayTicks[seat] = isAway(seat) ? awayTicks[seat] + (awayTicks[seat] == 0 ? 1 : beats) : 0;
      Watch watch = watches[seat];
      if (watch != null && isDue(seat, askEveryone) && watch.fellow.ask()) {
        watch.askedBeat = fellows.beats();
        due.set(seat);
        unanswered[seat] = Math.min(unanswered[seat] + 1, SILENT_AFTER_ASKS);
      }
    }
    return due;
  }

  boolean isLost(int seat) {
    return leaving.get(seat) || isAway(seat) || !isReliedOn(seat);
  }

  /** Whether it is lost only by its own warning, and can still take part. */
  boolean isGoing(int seat) {
    return leaving.get(seat) && isReliedOn(seat) && !isAway(seat);
  }

  /** Whether it is lost, and not just for want of room. */
  boolean isGone(int seat) {
    return isLost(seat) && !(isGoing(seat) && unstoredBytes[seat] > 0);
  }

  /** Whether it is lost only by its own word, and can still make a proposal. */
  boolean stepsDown(int seat) {
    return isLost(seat) && isReliedOn(seat) && !isSilent(seat);
  }

  /** Whether no receipt is to be expected of it. */
  boolean isAway(int seat) {
    return isSilent(seat) || unwritable.get(seat);
  }

  /** One that cannot store a vote falls silent when it is due to cast one. */
  boolean isSilent(int seat) {
    return committee.isVacant(seat)
        || isAbsent(seat)
        || unanswered[seat] >= (isListed(seat) ? SILENT_AFTER_ASKS : ABSENT_AFTER_ASKS);
  }

  /** Whether nothing but a roll call is worth sending to it. */
  boolean isAbsent(int seat) {
    Watch watch = watches[seat];
    return watch != null && watch.fellow.isAbsent();
  }

  int awayTicks(int seat) {
    return awayTicks[seat];
  }

  /** Whether the seat still has a vote, and its keeper will not come back to cast it. */
  boolean isForsaken(int seat) {
    return !committee.isVacant(seat)
        && isSilent(seat)
        && (forGood.get(seat) || keeperContext.env().trust().isRevoked(keeper(seat)));
  }

  BitSet lost() {
    BitSet lost = new BitSet();
    for (int seat = 0; seat < unanswered.length; seat++) {
      lost.set(seat, isLost(seat));
    }
    return lost;
  }

  BitSet away() {
    BitSet away = lost();
    lost().stream().forEach(seat -> away.set(seat, isAway(seat)));
    return away;
  }

  /** How many are lost only for want of room. */
  long cramped() {
    return lost().stream().filter(seat -> !isGone(seat)).count();
  }

  /** The room that heirs need: none, unless all seats are lost only for want of it. */
  long neededBytes() {
    return lost().stream()
        .mapToLong(seat -> isGoing(seat) ? unstoredBytes[seat] : 0)
        .min()
        .orElse(0);
  }

  /** By the member's latest certificate, since the one in the seat may have been renewed. */
  private boolean isReliedOn(int seat) {
    Identity seated = keeper(seat);
    if (!keeperContext.env().trust().isExpired(seated)) {
      return keeperContext.env().trust().reliesOn(seated);
    }
    Member listed = keeperContext.members().find(seated.peer());
    return listed != null
        && listed.owner().equals(seated.owner())
        && keeperContext.env().trust().reliesOn(listed.identity());
  }

  private boolean isDue(int seat, boolean askEveryone) {
    if (unanswered[seat] >= SILENT_AFTER_ASKS) {
      return quietTicks[seat] % (isListed(seat) ? LOST_ROLL_CALL_TICKS : ROLL_CALL_TICKS) == 0;
    }
    return askEveryone
        || doubted.get(seat)
        || unanswered[seat] > 0
        || quietTicks[seat] >= (unwritable.get(seat) ? LOST_ROLL_CALL_TICKS : ROLL_CALL_TICKS)
        || !isListed(seat);
  }

  private boolean isListed(int seat) {
    return keeperContext.members().isAlive(keeper(seat).peer());
  }

  private Identity keeper(int seat) {
    return committee.keepers().get(seat);
  }
}
