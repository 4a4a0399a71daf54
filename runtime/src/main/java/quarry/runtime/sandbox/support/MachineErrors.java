package quarry.runtime.sandbox.support;

/**
 * Errors that say something about this JVM and nothing about a task, and so are never an outcome.
 * How deep a stack gets depends on what has been compiled. A class that an overflow strikes while
 * it is being initialised is lost to every job in the process.
 */
public final class MachineErrors {
  static final String OVERFLOW_ADVICE =
      "look for collections that hold each other, a long chain of functions, or a regular"
          + " expression that repeats a group over a long text";

  /** Its message is the job's line. A stack trace keeps only the innermost frames. */
  private static final class Overflow extends StackOverflowError {
    private static final long serialVersionUID = 1L;

    Overflow(String place) {
      super(place);
    }
  }

  private MachineErrors() {}

  /** For what a step throws. All of a job's own classes are initialised before any step. */
  public static boolean includes(Throwable thrown) {
    return thrown instanceof VirtualMachineError
        || thrown instanceof ExceptionInInitializerError
        || thrown instanceof BootstrapMethodError
        || (thrown instanceof NoClassDefFoundError && !isMissingFromJar(thrown));
  }

  private static boolean isMissingFromJar(Throwable thrown) {
    return thrown.getCause() instanceof ClassNotFoundException
        && !String.valueOf(thrown.getMessage()).startsWith("quarry/");
  }

  /** For rewritten code: the stack overflowed below the call at this place. */
  public static StackOverflowError overflowed(StackOverflowError error, String place) {
    StackOverflowError placed = error instanceof Overflow ? error : new Overflow(place);
    Meter.current().remember(placed);
    return placed;
  }

  /** What to tell the job's author. */
  public static String describe(StackOverflowError error) {
    String place =
        error instanceof Overflow ? error.getMessage() : Places.inTraceOf(error).orElse("the job");
    return place + " overflows the stack inside the JDK (StackOverflowError): " + OVERFLOW_ADVICE;
  }
}
