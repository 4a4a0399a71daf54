package quarry.sim.jobs;

import org.jspecify.annotations.Nullable;
import quarry.core.facts.Certified;
import quarry.core.facts.Derivation;
import quarry.core.identity.Signatures;
import quarry.core.job.Job;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.StepOrder;

/**
 * Guesses what a masked vote says, by doing what a checker does. A wrong guess only fails to fit
 * the vote, so nothing is taken on trust from the code that this shares with the peers.
 */
public final class Replay {
  private Replay() {}

  /** Null if a checker would find nothing. */
  public static @Nullable Fact of(Job job, CheckItem item, Signatures signatures) {
    try {
      var derivation =
          new Derivation(job, item.getTask(), item.getStepsList(), item.getWitnessesList());
      item.getFactsList().forEach(it -> derivation.know(Certified.verify(job, it, signatures)));
      for (StepOrder.Builder step; (step = derivation.advance()) != null; ) {
        StepOrder check = step.setMaxFuel(Long.MAX_VALUE).build();
        derivation.stepped(MacroStep.run(check, 1, Long.MAX_VALUE).report());
      }
      return derivation.result();
    } catch (Malformed e) {
      return null;
    }
  }
}
