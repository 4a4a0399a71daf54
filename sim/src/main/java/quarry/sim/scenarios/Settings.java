package quarry.sim.scenarios;

import java.util.function.Consumer;
import quarry.core.keepers.record.FaultTolerance;
import quarry.sim.scenarios.fleet.FleetOptions;

/**
 * What the user may choose about a run.
 *
 * @param peers 0 for the scenario's own choice
 * @param collusion the f of its jobs
 * @param fleet for the scenario of that name
 * @param progress is told how far a long run has come
 */
public record Settings(
    int peers, long seed, int collusion, FleetOptions fleet, Consumer<String> progress) {
  public static final int MIN_PEERS = 8;
  public static final int MAX_PEERS = 100_000;

  public Settings {
    if (peers != 0 && (peers < MIN_PEERS || peers > MAX_PEERS)) {
      throw new Unfit("a simulated grid has from " + MIN_PEERS + " to " + MAX_PEERS + " peers");
    }
    if (peers != 0 && peers < keepers(collusion)) {
      throw new Unfit(
          "jobs with f = " + collusion + " need " + keepers(collusion) + " peers or more");
    }
  }

  /** The settings do not suit the scenario. The message is for the user. */
  public static final class Unfit extends IllegalArgumentException {
    Unfit(String reason) {
      super(reason);
    }
  }

  /** The size of a job's committee, and so of the smallest grid that can save it. */
  static int keepers(int collusion) {
    return new FaultTolerance(Math.max(1, collusion), 2).size();
  }

  public Settings(int peers, long seed, int collusion) {
    this(peers, seed, collusion, FleetOptions.USUAL, _ -> {});
  }

  public Settings(int peers, long seed) {
    this(peers, seed, 1);
  }

  public int peersOr(int usual) {
    return peers == 0 ? Math.max(usual, keepers(collusion) + 2) : peers;
  }

  public Settings withSeed(long other) {
    return new Settings(peers, other, collusion, fleet, progress);
  }
}
