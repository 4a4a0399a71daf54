import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import quarry.api.Slot;
import quarry.api.Step;
import quarry.api.Task;

/** Tasks of about {@code taskMs} that carry {@code bytes} of data, in one of three patterns. */
public record Carry(Carry.Pattern pattern, int count, int taskMs, int bytes) implements Task<Long> {
  private static final long TURNS_PER_MS = 700_000;

  public enum Pattern {
    /** A wide join whose function captures one array. */
    CAPTURE,
    /** A binary tree in which every value is an array. */
    TREE,
    /** A square of slots, each made from the one above it and the one to its left. */
    WAVEFRONT
  }

  public Step<Long> run() {
    int length = Math.max(1, bytes / Long.BYTES);
    return switch (pattern) {
      case CAPTURE -> capture(new SplittableRandom(1).longs(length).toArray(), count, taskMs);
      case TREE -> Step.forward(new Part(0, count, taskMs, length)).then(all -> Step.done(all[0]));
      case WAVEFRONT -> wavefront(count, taskMs, length).then(last -> Step.done(last[0]));
    };
  }

  static Step<Long> capture(long[] data, int count, int ms) {
    return Step.all(count, i -> new Leaf(i + data[i % data.length], ms, 1))
        .then(values -> Step.done(values.stream().mapToLong(value -> value[0]).sum()));
  }

  static Step<long[]> wavefront(int side, int ms, int length) {
    List<Step<long[]>> row = new ArrayList<>();
    for (int x = 0; x < side; x++) row.add(Step.done(new long[] {x}));
    for (int y = 0; y < side; y++) {
      Step<long[]> left = Step.done(new long[] {side + y});
      for (int x = 0; x < side; x++) {
        Slot<long[]> cell = new Slot<>(x + "," + y);
        Step.both(row.get(x), left, (a, b) -> Step.forward(new Leaf(31 * a[0] + b[0], ms, length)))
            .to(cell);
        row.set(x, cell);
        left = cell;
      }
    }
    return row.getLast();
  }

  record Leaf(long seed, int ms, int length) implements Task<long[]> {
    public Step<long[]> run() {
      long state = seed;
      for (long turn = 0; turn < ms * TURNS_PER_MS; turn++) {
        state = Long.rotateLeft(state, 23) * 0x2545F4914F6CDD1DL + turn;
      }
      return Step.done(new SplittableRandom(state).longs(length).toArray());
    }
  }

  record Part(int from, int to, int ms, int length) implements Task<long[]> {
    public Step<long[]> run() {
      if (to - from == 1) return Step.forward(new Leaf(from, ms, length));
      int middle = (from + to) / 2;
      return Step.all(List.of(new Part(from, middle, ms, length), new Part(middle, to, ms, length)))
          .then(halves -> {
            long[] sum = halves.get(0).clone();
            long[] other = halves.get(1);
            for (int i = 0; i < sum.length; i++) sum[i] += other[i];
            return Step.done(sum);
          });
    }
  }
}
