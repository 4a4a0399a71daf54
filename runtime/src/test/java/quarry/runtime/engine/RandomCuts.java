package quarry.runtime.engine;

import quarry.model.Named;
import quarry.wire.Outcome;
import quarry.wire.Task;

/** An honest {@link Crowd}, for the tests of other packages. */
public final class RandomCuts {
  private RandomCuts() {}

  /** The outcome, with its payloads read in. A higher seed cuts less often. Use a step thread. */
  public static Outcome solve(Program program, Task root, int seed) {
    Crowd crowd = new Crowd(program, seed, 100_000_000L >> (2 * (seed % 4))).withoutLiars();
    Outcome outcome = crowd.solve(LargeRoot.resolve(root, program.inputs()));
    return Named.readInto(outcome, TestHost.DEPOT);
  }
}
