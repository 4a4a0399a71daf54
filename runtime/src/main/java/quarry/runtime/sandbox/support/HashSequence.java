package quarry.runtime.sandbox.support;

import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The hash codes that one task gives to objects that have none of their own. */
public final class HashSequence {
  private static final int STEP = 0x9E3779B9;

  /** Asked only at the first code, since few tasks need any. */
  private @Nullable IntSupplier start;

  private int first;
  private int given;

  HashSequence() {}

  void beginAt(int place) {
    start = null;
    first = place;
    given = 0;
  }

  /**
   * Follows {@link Meter#begin}. The place in the cycle of all codes follows from the task alone.
   */
  public void beginAt(IntSupplier own) {
    start = own;
  }

  int next() {
    if (start != null) {
      first = start.getAsInt();
      start = null;
    }
    return ((first + ++given) * STEP) >>> 1 | 1;
  }
}
