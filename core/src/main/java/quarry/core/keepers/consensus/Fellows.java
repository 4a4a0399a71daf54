package quarry.core.keepers.consensus;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.kernel.RepeatBudget;

/**
 * The peers that share committees with this one. Each is watched once, however many they share. So
 * a seat can rest until there is news of its keepers, and need not find each death for itself.
 */
public final class Fellows {
  static final int ABSENT_AFTER_ASKS = 2;
  static final int SILENT_AFTER_ASKS = 8;

  /** A little over the roll call of a seat that gets every tick. */
  private static final int ROLL_CALL_BEATS = 70;

  private static final int ASKS_OF_THE_ABSENT = 8;

  /** A seat's interest in one of its keepers. */
  interface Watcher {
    /** With {@code isInDoubt}, the keeper may have gone, or lost the job. */
    void changed(boolean isInDoubt);
  }

  private record Standing(boolean isListed, boolean isReliedOn, boolean isAbsent) {}

  final class Fellow {
    private final Identity identity;
    private final SequencedSet<Watcher> watchers = new LinkedHashSet<>();
    private Standing standing;
    private long incarnation;
    private long heardBeat = beats;
    private long askedBeat = -1;
    private int asksInBeat;

    /** The beats in which it was asked, since it last spoke of any job. */
    private int unanswered;

    private boolean isInDoubt;

    private Fellow(Identity identity) {
      this.identity = identity;
      standing = standing();
      incarnation = keeperContext.members().incarnation(identity.peer());
    }

    boolean isListed() {
      return keeperContext.members().isAlive(identity.peer());
    }

    /** One that is listed may only be slow, so each seat waits for it in turn. */
    boolean isAbsent() {
      return unanswered >= ABSENT_AFTER_ASKS && !isListed();
    }

    /** Says whether a seat may ask it now, and if so counts that. */
    boolean ask() {
      if (askedBeat != beats) {
        askedBeat = beats;
        asksInBeat = 0;
        isInDoubt |= ++unanswered == SILENT_AFTER_ASKS;
      }
      if (isListed()) {
        budget.asked();
        return true;
      }
      return !isAbsent() || ++asksInBeat <= ASKS_OF_THE_ABSENT;
    }

    void heard(boolean isPromptAnswer) {
      unanswered = 0;
      heardBeat = beats;
      if (isPromptAnswer) {
        budget.answered();
      }
    }

    void unwatch(Watcher watcher) {
      watchers.remove(watcher);
      if (watchers.isEmpty()) {
        fellows.remove(identity.peer(), this);
      }
    }

    private Standing standing() {
      return new Standing(isListed(), keeperContext.env().trust().reliesOn(identity), isAbsent());
    }

    private void review() {
      Standing now = standing();
      long started = keeperContext.members().incarnation(identity.peer());
      boolean doubts = (isInDoubt && !now.isAbsent()) || started != incarnation;
      if (doubts || !now.equals(standing)) {
        watchers.forEach(watcher -> watcher.changed(doubts));
      } else if (beats - heardBeat >= ROLL_CALL_BEATS) {
        heardBeat = beats;
        watchers.getFirst().changed(true);
      }
      standing = now;
      incarnation = started;
      isInDoubt = false;
    }
  }

  private final KeeperContext keeperContext;
  private final RepeatBudget budget;
  private final Map<PeerId, Fellow> fellows = new LinkedHashMap<>();
  private long beats;

  public Fellows(KeeperContext keeperContext, RepeatBudget budget) {
    this.keeperContext = keeperContext;
    this.budget = budget;
  }

  /** Comes before the beat's ticks. */
  public void beat() {
    beats++;
    fellows.values().forEach(Fellow::review);
  }

  public long beats() {
    return beats;
  }

  /** Has the peer asked, in each committee that it shares. */
  public void doubt(PeerId peer) {
    Fellow fellow = fellows.get(peer);
    if (fellow != null) {
      fellow.isInDoubt = true;
    }
  }

  Fellow watch(Identity keeper, Watcher watcher) {
    Fellow fellow = fellows.computeIfAbsent(keeper.peer(), _ -> new Fellow(keeper));
    fellow.watchers.add(watcher);
    return fellow;
  }
}
