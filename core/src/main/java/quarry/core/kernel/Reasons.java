package quarry.core.kernel;

/** Words that say why a task waits. They are often another peer's, and are passed on. */
public final class Reasons {
  /** Room for a long cause, and for the few words that name its task. */
  private static final int MAX_CHARS = 500;

  private Reasons() {}

  public static String clipped(String reason) {
    return reason.substring(0, Math.min(reason.length(), MAX_CHARS));
  }
}
