package quarry.core.keepers;

import java.util.Arrays;
import quarry.wire.Stand;

/**
 * How a keeper that may have forgotten its votes earns the right to vote again. First a quorum of
 * the others show how far the views have come. Then a quorum must have left that view, so that each
 * commit that the forgotten votes could complete is among the locks that they report.
 */
final class CatchUp {
  private static final int UNHEARD = -2;

  private final long challenge;
  private final int needed;
  private final int[] closedThrough;
  private int horizon = UNHEARD;

  CatchUp(Question question, long challenge) {
    this.challenge = challenge;
    // So many of the others meet each quorum in b + 1 keepers.
    int voters = question.committee().voters();
    needed =
        Math.min(voters - question.quorum() + question.committee().shape().lying() + 1, voters - 1);
    closedThrough = new int[question.size()];
    Arrays.fill(closedThrough, UNHEARD);
  }

  long challenge() {
    return challenge;
  }

  /** Call it after the stand's view and lock are merged. */
  void hear(int seat, Stand stand) {
    if (stand.getEcho() == challenge && stand.getStatus() != Stand.Status.BLANK) {
      int through = Question.viewOf(stand) - (stand.getClosed() ? 0 : 1);
      closedThrough[seat] = Math.max(closedThrough[seat], through);
    }
  }

  boolean isComplete(int view) {
    if (horizon == UNHEARD && count(UNHEARD + 1) >= needed) {
      horizon = view;
    }
    return horizon != UNHEARD && count(horizon) >= needed;
  }

  /** It may have entered one view more than any of those who answered, and voted there. */
  int firstSafeView() {
    return horizon + 2;
  }

  private long count(int leastView) {
    return Arrays.stream(closedThrough).filter(through -> through >= leastView).count();
  }
}
