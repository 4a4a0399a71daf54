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

  /** So a static object's code owes nothing to other classes, and is the same in another job. */
  void beginFor(String name) {
    beginAt(name.hashCode() * 0x85EBCA6B);
  }

  /** What {@link #beginAt(int)} takes to go on from here. */
  int place() {
    return first + given;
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
