package quarry.sim.scenarios.fleet;

import java.util.Optional;
import java.util.stream.Stream;

/** What the researchers ask of the fleet. Each is a scenario. */
public enum Demand {
  /** The shares and the jars of a real cooperative, at any size of grid. */
  USUAL("fleet", 300_000, 2_000_000),

  /** Shares of five machines, and jars that nobody has pruned. */
  HEAVY("fleet-heavy", 2_000_000, Demand.LARGEST_CODE_BYTES),

  /**
   * The shares of the full grid at any size, whose load the keepers bear: see {@link Magnifier}.
   */
  MAGNIFIED("fleet-magnified", 300_000, 2_000_000);

  static final long LARGEST_CODE_BYTES = 20_000_000;

  /** Those of a grid of 30,000 peers. */
  private static final int FULL_RESEARCHERS = 200;

  private static final int MIN_RESEARCHERS = 8;
  private static final int PEERS_PER_RESEARCHER = 150;
  private static final int HEAVY_PEERS_PER_RESEARCHER = 5;
  private static final int LARGEST_CODE_ONE_IN = 50;

  /** The first two jobs have inputs and rounds, so that each of the three is seen by itself. */
  private static final int FIRST_WITH_LARGEST_CODE = 2;

  final long medianCodeBytes;
  final long maxCodeBytes;
  private final String scenario;

  Demand(String scenario, long medianCodeBytes, long maxCodeBytes) {
    this.scenario = scenario;
    this.medianCodeBytes = medianCodeBytes;
    this.maxCodeBytes = maxCodeBytes;
  }

  /** Empty for a scenario that is no fleet. */
  public static Optional<Demand> of(String scenario) {
    return Stream.of(values()).filter(it -> it.scenario.equals(scenario)).findFirst();
  }

  public String scenario() {
    return scenario;
  }

  int researchers(int peers) {
    return switch (this) {
      case USUAL -> Math.max(MIN_RESEARCHERS, peers / PEERS_PER_RESEARCHER);
      case MAGNIFIED -> Math.ceilDiv(peers, PEERS_PER_RESEARCHER);
      case HEAVY -> Math.min(FULL_RESEARCHERS, peers / HEAVY_PEERS_PER_RESEARCHER);
    };
  }

  /** How many small jobs come beside so many researchers, over those of 30,000 peers. */
  double smallJobScale(int researchers) {
    return this == HEAVY ? 1 : (double) researchers / FULL_RESEARCHERS;
  }

  /** Jobs are numbered from 0: all researchers' first ones, then their second ones, and so on. */
  boolean hasLargestCode(int job) {
    return this == USUAL && job % LARGEST_CODE_ONE_IN == FIRST_WITH_LARGEST_CODE;
  }
}
