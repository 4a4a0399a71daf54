package quarry.sim.scenarios.fleet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import quarry.sim.scenarios.Hazards;
import quarry.sim.scenarios.fleet.FleetOptions.Ingredient;

/** One machine's place in the fleet. When it leaves, a newcomer of the same kind takes it over. */
public record Seat(
    int campus, Role role, int cores, double speed, double mbitPerS, boolean behindNat) {
  public static final int CAMPUSES = 12;

  static final int MAX_CORES = 4;
  static final double SPEED_SPREAD = Math.sqrt(2);
  static final double LAPTOP_SHARE = 2 / 3.0;

  private static final int DEDICATED = 12;

  /** One committee. */
  private static final int MIN_STEADY = 8;

  /** So many that the dedicated ones are excused from other duties, as in a large grid. */
  static final int MAGNIFIED_STEADY = 240;

  private static final double NAT_SHARE = 0.8;
  private static final double STEADY_MBIT = 100;
  private static final double DESKTOP_MBIT = 50;
  private static final double MIN_LAPTOP_MBIT = 5;
  private static final double MAX_LAPTOP_MBIT = 20;

  /** The dedicated ones come first, each on a campus of its own. Magnified, they host nothing. */
  static List<Seat> draw(int peers, Demand demand, FleetOptions options, RandomGenerator random) {
    List<Integer> campuses = zipfCampuses(peers, random);
    boolean isMagnified = demand == Demand.MAGNIFIED;
    int steady =
        Math.max(
            isMagnified ? MAGNIFIED_STEADY : MIN_STEADY,
            Math.ceilDiv(peers * Hazards.ALWAYS_ON_PERCENT, 100));
    List<Seat> seats = new ArrayList<>();
    for (int i = 0; i < peers; i++) {
      Role role = i < peers * (1 - LAPTOP_SHARE) ? Role.DESKTOP : Role.LAPTOP;
      if (i < steady) {
        role = i < DEDICATED ? Role.DEDICATED : Role.STEADY;
      }
      double mbit =
          switch (role) {
            case DEDICATED, STEADY -> STEADY_MBIT;
            case DESKTOP -> DESKTOP_MBIT;
            case LAPTOP -> random.nextDouble(MIN_LAPTOP_MBIT, MAX_LAPTOP_MBIT);
          };
      int cores = random.nextInt(1, MAX_CORES + 1);
      seats.add(
          new Seat(
              role == Role.DEDICATED ? i % CAMPUSES : campuses.get(i),
              role,
              isMagnified && role == Role.DEDICATED ? 0 : cores,
              StrictMath.pow(SPEED_SPREAD, random.nextDouble(-1, 1)),
              mbit,
              options.has(Ingredient.NAT) && i >= steady && peers - i <= peers * NAT_SHARE));
    }
    return List.copyOf(seats);
  }

  /** In a random order. The campus of rank r has 1/r of the largest one's machines. */
  private static List<Integer> zipfCampuses(int peers, RandomGenerator random) {
    double whole = IntStream.rangeClosed(1, CAMPUSES).mapToDouble(rank -> 1.0 / rank).sum();
    List<Integer> campuses = new ArrayList<>();
    double share = 0;
    for (int campus = 0; campus < CAMPUSES; campus++) {
      share += 1 / whole / (campus + 1);
      while (campuses.size() < Math.round(peers * share)) {
        campuses.add(campus);
      }
    }
    Collections.shuffle(campuses, random);
    return campuses;
  }
}
