package quarry.jdk;

/** All that a task may learn of its machine. */
@SuppressWarnings("AvoidCommonTypeNames") // A stand-in is found by this name.
public final class Runtime {
  private static final Runtime THE_ONE = new Runtime();

  private Runtime() {}

  public static Runtime getRuntime() {
    return THE_ONE;
  }

  public int availableProcessors() {
    return 1;
  }
}
