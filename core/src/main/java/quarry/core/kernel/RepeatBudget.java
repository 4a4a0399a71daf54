package quarry.core.kernel;

/**
 * How many questions a peer may ask of its own accord in one beat. It halves while most answers
 * take longer than a beat, so that repeats cannot crowd out the answers that they wait for.
 */
public final class RepeatBudget {
  public static final int MOST = 256;

  private static final int LEAST = 16;

  private int allowed = MOST;
  private int asked;
  private int answered;

  /** Begins a beat. */
  public void beat() {
    allowed =
        asked >= LEAST && 2 * answered < asked
            ? Math.max(LEAST, allowed / 2)
            : Math.min(MOST, allowed + LEAST);
    asked = 0;
    answered = 0;
  }

  /** A live peer has been asked. */
  public void asked() {
    asked++;
  }

  /** It has answered within the beat. */
  public void answered() {
    answered++;
  }

  /** Negative if it is overdrawn. */
  public int left() {
    return allowed - asked;
  }
}
