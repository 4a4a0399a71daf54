package quarry.runtime.sandbox.classes;

/** A job's code cannot run on the grid. The message says where, why, and what to use instead. */
public final class Refusal extends Exception {
  private static final long serialVersionUID = 1L;

  public Refusal(String message) {
    super(message);
  }

  public Refusal(String message, Throwable cause) {
    super(message, cause);
  }
}
