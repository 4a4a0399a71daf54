package quarry.core.client;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import quarry.core.facts.Facts;

/**
 * What other gateways say once one has offered an outcome that is not final. A liar could offer the
 * true outcome of a job that is ending or has ended, so more are asked than may lie.
 */
final class SecondOpinions {
  private final JobStatus offer;
  private final NotFinal outcome;
  private final int enough;
  private final BitSet agreeing = new BitSet();
  private final BitSet denying = new BitSet();
  private boolean hasComeRound;

  SecondOpinions(JobStatus offer, int gateways) {
    this.offer = offer;
    outcome = requireNonNull(offer.notFinal());
    enough = Math.min(gateways, Math.max(1, offer.chain().committee().shape().lying()) + 1);
  }

  void hear(int gateway, JobStatus status) {
    hasComeRound |= agreeing.get(gateway) || denying.get(gateway);
    NotFinal theirs = status.notFinal();
    boolean agrees =
        theirs != null && Facts.answer(theirs.fact()).equals(Facts.answer(outcome.fact()));
    (agrees ? agreeing : denying).set(gateway);
  }

  boolean isSettled() {
    return hasComeRound || agreeing.cardinality() >= enough || denying.cardinality() >= enough;
  }

  /** With too few answers the offer stands, unless one member could have made it up at f = 0. */
  JobStatus verdict() {
    int toRefute = Facts.isSeconded(offer.chain().job(), outcome.fact()) ? enough : 1;
    return agreeing.cardinality() >= enough || denying.cardinality() < toRefute
        ? offer
        : offer.withNotFinal(null);
  }
}
