package quarry.sim.scenarios.fleet;

import java.util.List;
import java.util.SplittableRandom;

/**
 * All that is to happen in a run of {@code fleet}. It follows from the seed and the options alone,
 * and names nothing of a simulated world, so that real processes can play it too.
 */
public record FleetScript(
    long seed,
    int collusion,
    FleetOptions options,
    List<Seat> seats,
    List<Absence> absences,
    List<Betrayal> betrayals,
    Research research) {
  /** With fewer, those that can be dialled could not fill a committee. */
  public static final int MIN_PEERS = 40;

  /** The one that is cut off. It is the largest. */
  public static final int CUT_CAMPUS = 0;

  /** Leaving one ingredient out changes little of the others. */
  public static FleetScript write(
      Demand demand, int peers, long seed, int collusion, FleetOptions options) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Seat> seats = Seat.draw(peers, demand, options, random.split());
    return new FleetScript(
        seed,
        collusion,
        options,
        seats,
        Absence.draw(seats, options, random.split()),
        Betrayal.draw(seats, options, random.split()),
        Research.of(seats, random.nextLong(), collusion, demand, options));
  }
}
