package quarry.core.keepers.consensus;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import quarry.wire.Stand;

/**
 * How a keeper that may have forgotten its votes earns the right to vote again. First enough of the
 * others show how far the views have come. Then enough must have left that view, so that each
 * commit that the forgotten votes could complete is among the locks that they report.
 *
 * <p>Enough are so many that one of them remembers whatever a quorum with this keeper did, although
 * b + 1 keepers lie or have an old disk without knowing it. Those that know of their loss count
 * only once every keeper has answered, when waiting can bring nothing more. If b > 0, one of them
 * also counts beside keepers that have all caught up, and is then one of the b + 1.
 */
final class CatchUp {
  private static final int UNHEARD = -2;

  /** What an answer is worth. Each is worth all that those before it are. */
  private enum Worth {
    /** Its keeper is there. */
    PRESENT,
    /** It comes from a disk that is known to lack something. */
    PARTIAL,
    /** It comes from a disk that seems sound, but may be an old image. */
    STORED,
    /** Its keeper has caught up, so it is whole or a lie. */
    CURRENT
  }

  private record Source(int seat, Worth worth) {}

  private final long challenge;
  private final int others;
  private final int needed;
  private final boolean withstandsALiar;
  private final Map<Source, Integer> closedThrough = new HashMap<>();
  private int horizon = UNHEARD;

  CatchUp(ConsensusInstance consensusInstance, long challenge) {
    this.challenge = challenge;
    others = consensusInstance.committee().voters() - 1;
    needed = consensusInstance.committee().answersNeeded();
    withstandsALiar = consensusInstance.committee().shape().lying() > 0;
  }

  long challenge() {
    return challenge;
  }

  /** Call it after the stand's view and lock are merged. */
  void hear(Stand.Status own, int seat, Stand stand) {
    if (stand.getEcho() == challenge) {
      int through = ConsensusInstance.viewOf(stand) - (stand.getClosed() ? 0 : 1);
      for (Worth worth : EnumSet.range(Worth.PRESENT, worthOf(own, stand))) {
        closedThrough.merge(new Source(seat, worth), through, Math::max);
      }
    }
  }

  private static Worth worthOf(Stand.Status own, Stand stand) {
    if (stand.getRefilling()) {
      // Else each empty disk could hide one more view from the next.
      return own == Stand.Status.BLANK ? Worth.PRESENT : Worth.PARTIAL;
    }
    return switch (stand.getStatus()) {
      case VOTING -> Worth.CURRENT;
      case BEHIND -> Worth.STORED;
      case RESTORED -> Worth.PARTIAL;
      default -> Worth.PRESENT;
    };
  }

  boolean isComplete(Stand.Status own, int view) {
    if (horizon == UNHEARD && isEnough(own, UNHEARD + 1)) {
      horizon = view;
    }
    return horizon != UNHEARD && isEnough(own, horizon);
  }

  /** It may have entered one view more than any of those who answered, and voted there. */
  int firstSafeView() {
    return horizon + 2;
  }

  private boolean isEnough(Stand.Status own, int leastView) {
    // One that is only behind has forgotten nothing, unless it is itself one of the b + 1.
    int stored = own == Stand.Status.BEHIND ? needed : needed + 1;
    return count(Worth.CURRENT, leastView) >= needed
        || count(Worth.STORED, leastView) >= stored
        || (own == Stand.Status.BEHIND
            && withstandsALiar
            && count(Worth.CURRENT, leastView) >= needed - 1
            && count(Worth.PRESENT, leastView) >= needed)
        || (count(Worth.PRESENT, leastView) == others
            && (own == Stand.Status.RESTORED || count(Worth.PARTIAL, leastView) >= needed));
  }

  private long count(Worth worth, int leastView) {
    return closedThrough.entrySet().stream()
        .filter(it -> it.getKey().worth() == worth && it.getValue() >= leastView)
        .count();
  }
}
