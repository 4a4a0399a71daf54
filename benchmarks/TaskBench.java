import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import quarry.api.Step;
import quarry.api.Task;

/** A grid of cells, each of which needs some of the row before. graphs.py defines the same ones. */
public record TaskBench(Pattern pattern, int width, int rows, long turns, double skew, long seed)
    implements Task<Long> {
  private static final int RADIX = 5;

  public enum Pattern {
    TRIVIAL,
    NO_COMM,
    STENCIL,
    PERIODIC,
    SWEEP,
    TREE,
    FFT,
    ALL_TO_ALL,
    NEAREST,
    SPREAD,
    RANDOM,
    ROUNDS
  }

  @Override
  public Step<Long> run() {
    if (pattern == Pattern.ROUNDS) {
      return round(0, seed);
    }
    List<Step<Long>> ends = new ArrayList<>();
    List<Step<Long>> above = List.of();
    for (int row = 0; row < rows; row++) {
      List<Step<Long>> cells = new ArrayList<>();
      for (int x = 0; x < widthOf(row); x++) {
        List<Step<Long>> inputs = new ArrayList<>();
        for (int from : needs(row, x).subSet(0, above.size())) {
          inputs.add(above.get(from));
        }
        long id = seed + (long) row * width + x;
        cells.add(
            inputs.isEmpty()
                ? Step.forward(cell(0, id))
                : Step.allOf(inputs).then(values -> Step.forward(cell(fold(values), id))));
      }
      if (pattern == Pattern.TRIVIAL || row == rows - 1) {
        ends.addAll(cells);
      }
      above = cells;
    }
    return Step.allOf(ends).then(values -> Step.done(fold(values)));
  }

  /** The shape of k-means: the graph of a round is made only when the last one has ended. */
  private Step<Long> round(int row, long state) {
    return row == rows
        ? Step.done(state)
        : Step.all(width, x -> cell(state, x)).then(values -> round(row + 1, fold(values)));
  }

  private int widthOf(int row) {
    return pattern == Pattern.TREE ? Math.min(width, 1 << Math.min(row, 30)) : width;
  }

  /** Some may lie outside the row before, and do not count. */
  private TreeSet<Integer> needs(int row, int x) {
    TreeSet<Integer> needs = new TreeSet<>();
    int count = pattern == Pattern.ALL_TO_ALL ? width : RADIX;
    int stride = 1 << row % Math.max(1, 32 - Integer.numberOfLeadingZeros(width - 1));
    for (int i = 0; i < count; i++) {
      int side = i % 3 - 1;
      needs.add(
          switch (pattern) {
            case TRIVIAL, ROUNDS -> -1;
            case NO_COMM -> x;
            case STENCIL -> x + side;
            case PERIODIC -> Math.floorMod(x + side, width);
            case SWEEP -> x - i % 2;
            case TREE -> x / 2;
            case FFT -> x + side * stride;
            case ALL_TO_ALL -> i;
            case NEAREST -> x + i - RADIX / 2;
            case SPREAD -> (x + i * width / RADIX + (i > 0 ? row % 3 : 0)) % width;
            case RANDOM -> i == 0 ? x : (int) ((mix(mix(row, x), i) >> 20) % width);
          });
    }
    if (pattern == Pattern.TREE) {
      // A cell that nothing needs would never run.
      needs.add(x);
    }
    return needs;
  }

  private Cell cell(long inputs, long id) {
    long value = mix(inputs, id);
    double draw = (value >> 20) % 1001 / 500.0 - 1;
    return new Cell(value, (long) (turns * (1 + skew * draw)));
  }

  /** Its value does not depend on its length, but the JIT cannot know that no spin gives 0. */
  record Cell(long value, long turns) implements Task<Long> {
    @Override
    public Step<Long> run() {
      return Step.done(spin(value, turns) == 0 ? 0 : value);
    }
  }

  private static long spin(long seed, long turns) {
    long state = seed | 1;
    for (long turn = 0; turn < turns; turn++) {
      state = (state ^ (state >>> 29)) * 6364136223846793005L;
    }
    return state;
  }

  private static long fold(List<Long> values) {
    long total = 0;
    for (long value : values) {
      total = mix(total, value);
    }
    return total;
  }

  private static long mix(long a, long b) {
    long x = ((a ^ (a >> 29)) * 6364136223846793005L + b + 1) & Long.MAX_VALUE;
    return ((x ^ (x >> 32)) * 1442695040888963407L) & Long.MAX_VALUE;
  }

  /** Prints how many turns plain Java makes in a millisecond, at best. */
  public static void main(String[] args) {
    long turns = 50_000_000;
    long bestNanos = Long.MAX_VALUE;
    for (int run = 0; run < 8; run++) {
      long start = System.nanoTime();
      if (spin(run, turns) != 0) {
        bestNanos = Math.min(bestNanos, System.nanoTime() - start);
      }
    }
    System.out.println(turns * 1_000_000 / bestNanos);
  }
}
