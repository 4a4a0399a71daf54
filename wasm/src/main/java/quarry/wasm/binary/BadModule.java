package quarry.wasm.binary;

/** A module is malformed, invalid, too large or needs what jobs lack. Every peer says the same. */
public final class BadModule extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public BadModule(String message) {
    super(message);
  }

  public static void unless(boolean holds, String message) {
    if (!holds) {
      throw new BadModule(message);
    }
  }

  /** The module may be valid WebAssembly. */
  public static BadModule unsupported(String feature) {
    return new BadModule("jobs cannot use " + feature);
  }

  public static void supports(boolean holds, String feature) {
    if (!holds) {
      throw unsupported(feature);
    }
  }
}
