package quarry.runtime.sandbox.support;

/** Ends a step. Job code cannot catch it, and its {@code finally} blocks do not run. */
public final class StepStopped extends Error {
  private static final long serialVersionUID = 1L;

  /** Why the step ended. Every reason but {@link #CANCELLED} is the same on all honest peers. */
  public enum Reason {
    FUEL,
    ALLOCATION,
    CALL_DEPTH,
    /** It did something that jobs may not do, which could not be refused when it was loaded. */
    FORBIDDEN,
    CANCELLED
  }

  private final Reason reason;

  public StepStopped(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason reason() {
    return reason;
  }
}
