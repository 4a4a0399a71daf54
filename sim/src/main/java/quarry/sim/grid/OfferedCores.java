package quarry.sim.grid;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import quarry.sim.history.Report;
import quarry.sim.world.World;

/**
 * The cores of honest, awake hosts and the busy ones of liars over time, each weighted by its
 * speed.
 */
public final class OfferedCores implements Report.Capacity {
  private record Level(double cores, double coreMsBefore) {}

  private final World world;
  private final TreeMap<Long, Level> levels = new TreeMap<>(Map.of(0L, new Level(0, 0)));
  private double honestCores;

  OfferedCores(World world) {
    this.world = world;
  }

  /** Of honest hosts alone. */
  public double now() {
    return honestCores;
  }

  @Override
  public double coreMs(long fromMs, long toMs) {
    return coreMsUntil(toMs) - coreMsUntil(fromMs);
  }

  void change(double cores) {
    honestCores += cores;
    changeCounted(cores);
  }

  void changeCounted(double cores) {
    double level = levels.lastEntry().getValue().cores() + cores;
    levels.put(world.nowMs(), new Level(level, coreMsUntil(world.nowMs())));
  }

  private double coreMsUntil(long atMs) {
    Map.Entry<Long, Level> last = Objects.requireNonNull(levels.floorEntry(atMs));
    return last.getValue().coreMsBefore() + last.getValue().cores() * (atMs - last.getKey());
  }
}
