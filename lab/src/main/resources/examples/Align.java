import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import quarry.api.Slot;
import quarry.api.Step;
import quarry.api.Task;

/**
 * The edit distance of two random strands of {@code tiles * side} bases, as a wavefront: each tile
 * waits for the slots of the tile above it and the one to its left.
 */
public record Align(int tiles, int side, long seed) implements Task<Integer> {
  /** Both start at the corner before the tile. */
  record Border(int[] bottom, int[] right) {}

  @Override
  public Step<Integer> run() {
    List<Step<Border>> above = new ArrayList<>();
    for (int column = 0; column < tiles; column++) {
      above.add(Step.done(margin(column)));
    }
    for (int row = 0; row < tiles; row++) {
      Step<Border> before = Step.done(margin(row));
      for (int column = 0; column < tiles; column++) {
        int r = row;
        int c = column;
        Slot<Border> slot = new Slot<>(r + "," + c);
        Step.both(
                above.get(c),
                before,
                (up, left) -> Step.forward(new Tile(this, r, c, up.bottom(), left.right())))
            .to(slot);
        above.set(c, slot);
        before = slot;
      }
    }
    return above.getLast().then(last -> Step.done(last.bottom()[side]));
  }

  /** The sequential program. */
  public Integer plain() {
    byte[] across = new byte[tiles * side];
    for (int column = 0; column < tiles; column++) {
      System.arraycopy(bases(2 * column + 1), 0, across, column * side, side);
    }
    int[] costs = IntStream.rangeClosed(0, across.length).toArray();
    for (int row = 0; row < tiles; row++) {
      for (byte base : bases(2 * row)) {
        advance(costs, costs[0] + 1, base, across);
      }
    }
    return costs[across.length];
  }

  record Tile(Align job, int row, int column, int[] top, int[] left) implements Task<Border> {
    @Override
    public Step<Border> run() {
      byte[] down = job.bases(2 * row);
      byte[] across = job.bases(2 * column + 1);
      int[] costs = Arrays.copyOf(top, top.length);
      int[] right = new int[left.length];
      right[0] = costs[across.length];
      for (int i = 1; i < right.length; i++) {
        advance(costs, left[i], down[i - 1], across);
        right[i] = costs[across.length];
      }
      return Step.done(new Border(costs, right));
    }
  }

  private static void advance(int[] costs, int first, byte base, byte[] across) {
    int diagonal = costs[0];
    int last = first;
    costs[0] = first;
    for (int j = 1; j < costs.length; j++) {
      int up = costs[j];
      int mismatch = -(base ^ across[j - 1]) >>> 31;
      last = Math.min(last + 1, Math.min(up + 1, diagonal + mismatch));
      costs[j] = last;
      diagonal = up;
    }
  }

  private Border margin(int index) {
    int[] costs = IntStream.rangeClosed(index * side, (index + 1) * side).toArray();
    return new Border(costs, costs.clone());
  }

  private byte[] bases(int piece) {
    SplittableRandom random = new SplittableRandom(seed * 1_000_003 + piece);
    byte[] bases = new byte[side];
    for (int i = 0; i < side; i++) {
      bases[i] = (byte) random.nextInt(4);
    }
    return bases;
  }
}
