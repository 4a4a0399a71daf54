package quarry.core.kernel;

/** States one of a protocol's invariants. See {@link Monitor#watchInvariants}. */
public final class Invariant {
  private Invariant() {}

  public static void holds(boolean isTrue, String invariant) {
    if (!isTrue) {
      throw new IllegalStateException("it no longer holds that " + invariant);
    }
  }
}
