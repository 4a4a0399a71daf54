package quarry.cli;

/** The exit statuses that scripts rely on. */
public final class Exit {
  /** Done, or saved. */
  public static final int OK = 0;

  /**
   * The job or a row of a sweep failed, the job was cancelled, or a lab run saw a broken promise.
   */
  public static final int FAILED = 1;

  /** Bad usage, or a refused job. */
  public static final int USAGE = 2;

  public static final int RUNNING = 3;

  /** The result may rest on members who have since been convicted of a wrong answer. */
  public static final int CONVICTED = 4;

  /** No answer: the outcome of the request is unknown. */
  public static final int NO_ANSWER = 69;

  public static final int BUSY = 75;

  private Exit() {}
}
