package quarry.sim.world;

/** What has kept a machine's thread busy since the world began, by kind of traffic. */
public final class ThreadBook {
  private static final int TIMERS = Tally.placeOf("timers");

  private final Tally busyUs = new Tally();
  private final Tally dials = new Tally();
  private int cause = TIMERS;
  private long totalUs;
  private long worstLagUs;

  /** Books the action's time to the kind, but for what it books to others. */
  public void as(String kind, Runnable action) {
    int outer = cause;
    cause = Tally.placeOf(kind);
    action.run();
    cause = outer;
  }

  /** A link, from either end, has carried its first frame. */
  public void dialledFor(String kind) {
    dials.add(Tally.placeOf(kind), 1);
  }

  public long totalUs() {
    return totalUs;
  }

  public Tally busyUs() {
    return busyUs;
  }

  public Tally dials() {
    return dials;
  }

  /** The longest that an event has waited for the thread, since this was last asked. */
  public long takeWorstLagUs() {
    long lagUs = worstLagUs;
    worstLagUs = 0;
    return lagUs;
  }

  void spend(long cpuUs) {
    totalUs += cpuUs;
    busyUs.add(cause, cpuUs);
  }

  void lagged(long lagUs) {
    worstLagUs = Math.max(worstLagUs, lagUs);
  }
}
