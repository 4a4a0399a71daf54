package quarry.sim.scenarios.fleet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import quarry.sim.scenarios.Hazards;
import quarry.sim.scenarios.fleet.FleetOptions.Ingredient;

/**
 * A machine sleeps and wakes at a new address, or leaves for good.
 *
 * @param atMs from the first job; negative before it
 * @param forMs 0 if it leaves
 * @param warned whether the peer is told that it will sleep, or others that it has gone
 */
public record Absence(long atMs, int seat, long forMs, boolean warned) {
  private static final double HOUR_MS = 3_600_000;
  private static final double MEDIAN_AWAKE_MS = 20 * 60_000;

  /** Of the logarithm: a sixth stay awake for under 7 minutes, and a sixth for over 54. */
  private static final double AWAKE_SIGMA = 1;

  private static final long MIN_SLEEP_MS = 60_000;
  private static final long MAX_SLEEP_MS = 15 * 60_000;
  private static final double BELL_SHARE = 1 / 6.0;

  /** Laptops begin to come and go so long before a run, so that it starts on an ordinary day. */
  private static final long PAST_MS = 6 * 3_600_000;

  /** The share of the laptops that is awake at any time. */
  static double awakeShare(FleetOptions options) {
    double awakeMs = MEDIAN_AWAKE_MS * StrictMath.exp(AWAKE_SIGMA * AWAKE_SIGMA / 2);
    double asleepMs = (MIN_SLEEP_MS + MAX_SLEEP_MS) / 2.0;
    return options.has(Ingredient.CHURN) ? awakeMs / (awakeMs + asleepMs) : 1;
  }

  public boolean isForGood() {
    return forMs == 0;
  }

  /** In order of time. None begins after the load has ended. */
  static List<Absence> draw(List<Seat> seats, FleetOptions options, SplittableRandom random) {
    List<Absence> all = new ArrayList<>();
    for (int seat = 0; seat < seats.size(); seat++) {
      RandomGenerator own = random.split();
      if (seats.get(seat).role() != Role.DEDICATED && options.has(Ingredient.CHURN)) {
        addDepartures(seat, options, own, all);
      }
      if (seats.get(seat).role() == Role.LAPTOP) {
        addSleeps(seat, options, own, all);
      }
    }
    all.sort(Comparator.comparingLong(Absence::atMs));
    return List.copyOf(all);
  }

  private static void addDepartures(
      int seat, FleetOptions options, RandomGenerator random, List<Absence> all) {
    long atMs = -2 * options.idleMs();
    while ((atMs += (long) (random.nextExponential() * HOUR_MS / Hazards.CHURN_PER_HOUR))
        < options.lengthMs()) {
      all.add(new Absence(atMs, seat, 0, random.nextBoolean()));
    }
  }

  private static void addSleeps(
      int seat, FleetOptions options, RandomGenerator random, List<Absence> all) {
    boolean hearsBell =
        random.nextDouble() < BELL_SHARE / Seat.LAPTOP_SHARE / awakeShare(options)
            && options.has(Ingredient.BELL);
    long bellMs = options.bellAtMs() + random.nextLong(FleetOptions.BELL_MS);
    // One that is asleep when the run starts closes its lid in the first moments.
    long firstMs = -2 * options.idleMs() + random.nextLong(options.idleMs() / 4);
    for (long wokeMs = -PAST_MS; ; ) {
      double awakeMs = MEDIAN_AWAKE_MS * StrictMath.exp(AWAKE_SIGMA * random.nextGaussian());
      long atMs = options.has(Ingredient.CHURN) ? wokeMs + (long) awakeMs : Long.MAX_VALUE;
      atMs = hearsBell && wokeMs < bellMs ? Math.min(atMs, bellMs) : atMs;
      if (atMs >= options.lengthMs()) {
        return;
      }
      wokeMs = atMs + random.nextLong(MIN_SLEEP_MS, MAX_SLEEP_MS);
      if (wokeMs >= firstMs + MIN_SLEEP_MS) {
        long fromMs = Math.max(atMs, firstMs);
        all.add(new Absence(fromMs, seat, wokeMs - fromMs, random.nextBoolean()));
      }
    }
  }
}
