package quarry.sim.scenarios.fleet;

import java.util.OptionalLong;
import java.util.Set;

/**
 * What the user may choose about {@code fleet}. Times count from the first job.
 *
 * @param lengthMs how long jobs keep coming
 * @param bellAtMs when the minute begins in which a sixth of the peers go to sleep
 * @param cutAtMs when the largest campus is cut off, if ever
 * @param without what is left out, to see what it costs
 */
public record FleetOptions(
    long lengthMs, long bellAtMs, OptionalLong cutAtMs, Set<Ingredient> without) {
  public static final long BELL_MS = 60_000;
  public static final long CUT_MS = 120_000;
  public static final long MIN_LENGTH_MS = 60_000;

  public static final FleetOptions USUAL = lasting(600_000);

  /** A part of the scenario that can be left out. */
  public enum Ingredient {
    BELL,
    /** Sleeps and departures, but for the bell. */
    CHURN,
    LIARS,
    /** Those liars who flood others with loans or checks. */
    WASTERS,
    /** Without it, every jar has the least size. */
    CODE,
    INPUTS,
    ROUNDS,
    NAT,
    /** Without them, the grid stays idle through its churn, its bell and its cut. */
    JOBS,
    /** Without it, the jobs that are open when the load ends are cancelled. */
    DRAIN
  }

  /** With the bell after three fifths, and no cut. */
  public static FleetOptions lasting(long lengthMs) {
    return new FleetOptions(lengthMs, lengthMs * 3 / 5, OptionalLong.empty(), Set.of());
  }

  public FleetOptions withBellAt(long atMs) {
    return new FleetOptions(lengthMs, atMs, cutAtMs, without);
  }

  public FleetOptions withCutAt(long atMs) {
    return new FleetOptions(lengthMs, bellAtMs, OptionalLong.of(atMs), without);
  }

  public FleetOptions leavingOut(Set<Ingredient> ingredients) {
    return new FleetOptions(lengthMs, bellAtMs, cutAtMs, Set.copyOf(ingredients));
  }

  public boolean has(Ingredient ingredient) {
    return !without.contains(ingredient);
  }

  /** How long the grid runs before anything is measured, and then again with no job. */
  public long idleMs() {
    return Math.min(120_000, lengthMs / 5);
  }

  /** The grid counts as full from then on. */
  public long fullFromMs() {
    return Math.min(60_000, lengthMs / 4);
  }

  /** The pace of traffic is taken from then on. */
  public long paceFromMs() {
    return Math.min(300_000, lengthMs / 2);
  }
}
