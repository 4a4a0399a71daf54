package quarry.jdk;

/** All that a task may learn of its machine. */
@SuppressWarnings("AvoidCommonTypeNames") // A stand-in is found by this name.
public final class Runtime {
  private Runtime() {}

  public static Runtime getRuntime() {
    return new Runtime();
  }

  public int availableProcessors() {
    return 1;
  }
}
