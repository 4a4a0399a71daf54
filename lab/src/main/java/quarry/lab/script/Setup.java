package quarry.lab.script;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.sim.liars.Lie;
import quarry.sim.scenarios.fleet.Demand;
import quarry.sim.scenarios.fleet.FleetOptions;
import quarry.sim.scenarios.fleet.FleetScript;

/**
 * What the user chose about a run.
 *
 * @param durationMs about how long the work should last
 * @param waiting whether tasks wait instead of computing
 * @param tree the job of the {@code tree} scenario
 * @param lie what every liar tells; if null, the scenario and the seed choose
 * @param oneOwner whether the liars are one owner's machines, and hold each other's keys
 * @param fleet null unless the scenario is {@code fleet} or {@code fleet-heavy}
 */
public record Setup(
    String scenario,
    int peers,
    int slots,
    long seed,
    int collusion,
    long durationMs,
    boolean waiting,
    Recipe tree,
    @Nullable Lie lie,
    boolean oneOwner,
    @Nullable FleetOptions fleet) {

  private static final int WARM_UP_LEAVES = 16;
  private static final int LEAF_MS = 200;

  public FleetScript fleetScript() {
    return FleetScript.write(
        Demand.of(scenario).orElseThrow(), peers, seed, collusion, Objects.requireNonNull(fleet));
  }

  /** For how long the grid runs before the first job. */
  public long leadInMs() {
    return fleet == null ? 0 : 2 * fleet.idleMs();
  }

  public int campuses() {
    return Math.clamp(peers / 4, 2, 12);
  }

  /** Of a peer or of a researcher. */
  public int campusOf(int index) {
    return index % campuses();
  }

  /** Whether the liars hold each other's keys. */
  public boolean liarsPlot() {
    return oneOwner || is(RealScenario.BLOC) || is(RealScenario.BLOC_TOO_LARGE);
  }

  /** Whether the liars give the same wrong answers. */
  public boolean liarsAgree() {
    return liarsPlot() || is(RealScenario.AGREEING);
  }

  private boolean is(RealScenario other) {
    return scenario.equals(other.toString());
  }

  /** The untimed job that each of so many machines submits first. */
  public Recipe warmUp(int shares) {
    return Recipe.tree("binary", WARM_UP_LEAVES * peers * slots / shares, 50);
  }

  /** A job that keeps the fleet at work for about that long. */
  public Recipe treeThatFills(long forMs) {
    return Recipe.tree("binary", Math.clamp(capacityMs(forMs) / LEAF_MS, 1, 1_000_000), LEAF_MS);
  }

  /** The sequential CPU time that the fleet can be expected to get through in that long. */
  long capacityMs(long forMs) {
    return Math.round(0.9 * peers * slots * forMs / (collusion + 1));
  }
}
