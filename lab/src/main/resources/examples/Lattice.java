import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.api.SharedTask;
import quarry.api.Step;
import quarry.api.Task;

/**
 * Long shared tasks in levels. Each needs three of the two levels below, so it is reached by many
 * paths and at many depths. The even levels work before they spawn, and the odd ones afterwards.
 */
public record Lattice(int levels, int width, long rounds, long seed) implements Task<Long> {
  @Override
  public Step<Long> run() {
    return Step.all(top()).then(values -> Step.done(mix(values)));
  }

  /** The sequential program. */
  public long plain() {
    Map<Cell, Long> known = new HashMap<>();
    return mix(top().stream().map(cell -> cell.plain(known)).toList());
  }

  private List<Cell> top() {
    List<Cell> cells = new ArrayList<>();
    for (int place = 0; place < width; place++) {
      cells.add(new Cell(this, levels - 1, place));
    }
    return cells;
  }

  record Cell(Lattice lattice, int level, int place) implements SharedTask<Long> {
    @Override
    public Step<Long> run() {
      long own = before();
      return Step.all(parts()).then(values -> Step.done(after(own + mix(values))));
    }

    long plain(Map<Cell, Long> known) {
      if (!known.containsKey(this)) {
        List<Long> values = parts().stream().map(part -> part.plain(known)).toList();
        known.put(this, after(before() + mix(values)));
      }
      return known.get(this);
    }

    private List<Cell> parts() {
      List<Cell> parts = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        int below = level - 1 - i / 2;
        if (below >= 0) {
          parts.add(new Cell(lattice, below, (place + i * level) % lattice.width));
        }
      }
      return parts;
    }

    private long before() {
      long start = lattice.seed + level * lattice.width + place;
      return level % 2 == 0 ? work(start) : start;
    }

    private long after(long sum) {
      return level % 2 == 0 ? sum : work(sum);
    }

    private long work(long x) {
      for (long i = 0; i < lattice.rounds; i++) {
        x = (x ^ x >>> 29) * 0xBF58476D1CE4E5B9L + i;
      }
      return x;
    }
  }

  private static long mix(List<Long> values) {
    return values.stream().reduce(1L, (sum, value) -> 31 * sum + value);
  }
}
