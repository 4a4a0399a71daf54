package quarry.sim.jobs;

import org.jspecify.annotations.Nullable;
import quarry.core.facts.Certified;
import quarry.core.facts.Derivation;
import quarry.core.identity.Signatures;
import quarry.core.job.Job;
import quarry.core.tiles.Tile;
import quarry.core.tiles.Tiling;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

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
        derivation.stepped(step(check));
      }
      return derivation.result();
    } catch (Malformed e) {
      return null;
    }
  }

  private static StepReport step(StepOrder order) {
    Tiling tiling = Tiling.in(order.getCut());
    if (order.getTask().getTile()) {
      return Tile.step(order.getTask());
    } else if (tiling == null) {
      return MacroStep.run(order, 1, Long.MAX_VALUE).report();
    }
    StepOrder plain = order.toBuilder().setCut(Tiling.workersPartOf(order.getCut())).build();
    return tiling.applyTo(MacroStep.run(plain, 1, Long.MAX_VALUE).report());
  }
}
