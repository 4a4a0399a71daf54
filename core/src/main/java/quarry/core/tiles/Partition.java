package quarry.core.tiles;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.core.tiles.Cells.Cell;

/**
 * Puts cells into groups, a wave at a time. The cells that are ready are dealt out in runs of
 * neighbours, and each group then takes in the cells that wait for it alone. So a group needs only
 * earlier waves. Chains become columns, and a stencil becomes trapezoids.
 */
final class Partition {
  private final List<List<Cell>> groups = new ArrayList<>();
  private final ArrayDeque<Cell> ready = new ArrayDeque<>();
  private final int maxCells;

  /**
   * By head: how many of its edges come from cells of no finished wave, or -1 once it is placed.
   */
  private final int[] missing;

  private Partition(List<Cell> cells, Tiling tiling) {
    missing = new int[cells.getLast().head + 1];
    int mostEdges = 1;
    for (Cell cell : cells) {
      missing[cell.head] = cell.needs.size();
      mostEdges = Math.max(mostEdges, cell.isMovable ? cell.edges() : 0);
      if (cell.needs.isEmpty()) {
        ready.add(cell);
      }
    }
    maxCells = Math.min(tiling.maxTasks(), Tile.MAX_EDGES / mostEdges);
  }

  /** Each group comes after those that it needs, and so does each cell within its group. */
  static List<List<Cell>> of(List<Cell> cells, Tiling tiling) {
    Partition partition = new Partition(cells, tiling);
    while (!partition.ready.isEmpty()) {
      partition.addWave(tiling.lanes());
    }
    return partition.groups;
  }

  private void addWave(int lanes) {
    List<Cell> seeds = new ArrayList<>();
    while (!ready.isEmpty()) {
      Cell cell = ready.remove();
      missing[cell.head] = -1;
      if (cell.isMovable) {
        seeds.add(cell);
      } else {
        groups.add(List.of(cell));
        release(cell);
      }
    }
    // A graph is numbered depth first, so near numbers are near cells.
    seeds.sort(Comparator.comparingInt(cell -> cell.head));
    int count = Math.clamp(lanes, Math.ceilDiv(seeds.size(), maxCells), seeds.size());
    int first = groups.size();
    for (long i = 0; i < count; i++) {
      int from = (int) (i * seeds.size() / count);
      groups.add(grown(seeds.subList(from, (int) ((i + 1) * seeds.size() / count))));
    }
    groups.subList(first, groups.size()).forEach(group -> group.forEach(this::release));
  }

  private List<Cell> grown(List<Cell> seeds) {
    List<Cell> group = new ArrayList<>(seeds);
    Map<Cell, Integer> given = new HashMap<>();
    for (int i = 0; i < group.size() && group.size() < maxCells; i++) {
      for (Cell user : group.get(i).users) {
        if (given.merge(user, 1, Integer::sum) == missing[user.head]
            && user.isMovable
            && group.size() < maxCells) {
          missing[user.head] = -1;
          group.add(user);
        }
      }
    }
    return group;
  }

  private void release(Cell cell) {
    for (Cell user : cell.users) {
      if (missing[user.head] > 0 && --missing[user.head] == 0) {
        ready.add(user);
      }
    }
  }
}
