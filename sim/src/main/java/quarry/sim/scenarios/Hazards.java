package quarry.sim.scenarios;

/** What a cooperative's machines do to it. Simulated and real scenarios take their rates here. */
public final class Hazards {
  /** The share of the machines that is replaced each hour. */
  public static final double CHURN_PER_HOUR = 0.05;

  public static final double LIAR_SHARE = 0.02;

  public static final double STRAGGLER_SHARE = 0.05;
  public static final double STRAGGLER_SPEED = 0.05;

  public static final int ALWAYS_ON_PERCENT = 5;

  /** Between lectures, this share of the laptops on so many campuses closes. */
  public static final double LECTURE_SHARE = 0.4;

  public static final int LECTURE_CAMPUSES = 3;

  /** The share of all machines that goes to sleep in the evening. */
  public static final double EVENING_SHARE = 0.7;

  private Hazards() {}
}
