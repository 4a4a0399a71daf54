package quarry.sim.grid;

import java.util.function.Supplier;

/**
 * For tests that are expected to fail with an {@link AssertionError}. Their set-up must fail in
 * another way, or a broken one would pass for the bug.
 */
public final class SetUp {
  /** Such a test forces its trigger, so it fails with any {@code -Dknown.seed}. */
  public static final long SEED = Long.getLong("known.seed", 1);

  private SetUp() {}

  public static void require(boolean holds, String what) {
    if (!holds) {
      throw new IllegalStateException("the set-up needs that " + what);
    }
  }

  /** Takes a step that has assertions of its own. */
  public static <T> T get(Supplier<T> step) {
    try {
      return step.get();
    } catch (AssertionError e) {
      throw new IllegalStateException("the set-up failed", e);
    }
  }
}
