package quarry.core.tiles;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.tiles.Cells.Cell;
import quarry.wire.Graph;

/**
 * Chooses a graph's tiling. Larger tiles make fewer loans, and lengthen the critical path.
 *
 * @param slots of each peer
 * @param runs how often each task is run, its checks included
 * @param taskMicros what the graph's first tasks have taken, on average
 * @param taskBytes the size of their inputs and outcomes, likewise
 */
public record CostModel(int peers, int slots, int runs, long taskMicros, long taskBytes) {
  /** What a step costs a peer beside its own time. */
  private static final long STEP_MICROS = 200;

  /** What a loan costs its lender's thread: see journal/tiles.md. */
  private static final long LENDING_MICROS = 2_500;

  /** What a loan adds to a chain of tasks, on one campus. */
  private static final long MOVE_MICROS = 3_000;

  /** A tile of this much work is still checked as one item. */
  private static final long TILE_MICROS = 160_000;

  /** A tile's outcome should be small enough to count as a hint. */
  private static final int MAX_VALUE_BYTES = 48 << 10;

  /** What an outcome takes in a tuple, beside its value. */
  private static final int ELEMENT_BYTES = 8;

  /** Past so many tasks, a tile grows only while it can be checked as one item. */
  private static final int FEW_TASKS = 16;

  /** A tiling must be expected to take less than this share of the plain graph's time. */
  private static final double GAIN = 0.9;

  /** Null if the graph is best left as it is. */
  public @Nullable Tiling choose(Graph graph) {
    List<Cell> cells = Cells.of(graph);
    if (cells.isEmpty()) {
      return null;
    }
    Tiling best = null;
    List<List<Cell>> groups = cells.stream().map(List::of).toList();
    long bestMicros = (long) (GAIN * (double) expectedMicros(groups, graph));
    for (int tasks = 1; tasks < maxTasks(); ) {
      tasks = Math.min(2 * tasks, maxTasks());
      Tiling tiling = new Tiling(peers, tasks);
      groups = Partition.of(cells, tiling);
      long micros = expectedMicros(groups, graph);
      if (micros < bestMicros) {
        best = tiling;
        bestMicros = micros;
      } else {
        break;
      }
    }
    return best;
  }

  public int maxTasks() {
    long byTime = Math.max(FEW_TASKS, TILE_MICROS / (taskMicros + STEP_MICROS));
    long bySize = MAX_VALUE_BYTES / (taskBytes + ELEMENT_BYTES);
    return Math.clamp(Math.min(byTime, bySize), 1, Tiling.MAX_TASKS);
  }

  /** The time of the cores or of the holder's thread, whichever is more, and the critical path. */
  private long expectedMicros(List<List<Cell>> groups, Graph graph) {
    long[] endMicros = new long[graph.getVerticesCount()];
    int[] chain = new int[endMicros.length];
    long tasks = 0;
    long loans = 0;
    for (List<Cell> group : groups) {
      long startMicros = 0;
      int inTurn = Math.ceilDiv(group.size(), slots);
      for (Cell cell : group) {
        for (Cell need : cell.needs) {
          startMicros = Math.max(startMicros, endMicros[need.head]);
          chain[cell.head] = Math.max(chain[cell.head], chain[need.head]);
        }
        inTurn = Math.max(inTurn, ++chain[cell.head]);
      }
      boolean isLent = group.getFirst().isMovable;
      tasks += isLent ? group.size() : 0;
      loans += isLent ? 1 : 0;
      for (Cell cell : group) {
        chain[cell.head] = 0;
        endMicros[cell.head] = startMicros + (isLent ? MOVE_MICROS + inTurn * taskMicros : 0);
      }
    }
    long coresMicros =
        runs * tasks * taskMicros / ((long) peers * slots) + loans * MOVE_MICROS / peers / slots;
    return Math.max(coresMicros, loans * LENDING_MICROS) + endMicros[endMicros.length - 1];
  }
}
