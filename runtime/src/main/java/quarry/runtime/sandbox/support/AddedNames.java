package quarry.runtime.sandbox.support;

/** The names of the classes and members that the sandbox adds to a job. */
public final class AddedNames {
  /** A job's own members may not have this in their names. */
  public static final String RESERVED = "quarry$";

  /** The method that each task runs on its first use of a class's {@code PerTask} fields. */
  public static final String PER_TASK_INITIALISER = RESERVED + "perTask";

  /** Begins the name of each method that stands in for an {@code invokedynamic}. */
  public static final String HELPER = "desugared$";

  /** In the name of a lambda's class, between its host's name and its number. */
  public static final String LAMBDA = "$$Lambda$";

  private AddedNames() {}

  /** The name that a running method has in the source. A copy of a recursive one has another. */
  public static String sourceName(String method) {
    return method.equals(PER_TASK_INITIALISER) ? "<clinit>" : method.replace(RESERVED, "");
  }
}
