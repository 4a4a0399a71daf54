package quarry.core.facts;

import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.wire.Fact;
import quarry.wire.Outcome;

/**
 * Why a peer believes what a task comes to. Only {@link OwnEvidence} can be signed, and that is
 * built only from {@link Sound} evidence, so nothing signed ever rests on a hint.
 */
public sealed interface Evidence permits Evidence.Hinted, Evidence.Sound {
  /** The task's outcome or graph. */
  Fact fact();

  /**
   * What nothing proves yet.
   *
   * @param hinter who said so, or null if it was joined here from others
   */
  record Hinted(Fact fact, @Nullable PeerId hinter) implements Evidence {
    public static Hinted of(Outcome outcome, @Nullable PeerId hinter) {
      return new Hinted(Fact.newBuilder().setOutcome(outcome).build(), hinter);
    }
  }

  /** What this peer ran itself, or enough people have signed. */
  sealed interface Sound extends Evidence permits OwnEvidence, Certified {}
}
