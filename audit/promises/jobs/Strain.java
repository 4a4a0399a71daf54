import java.nio.ByteBuffer;
import java.util.*;
import java.util.zip.CRC32;
import quarry.api.*;

/** Good jobs near the limits, and near the runtime's shortcuts. answers.py has their values. */
public record Strain(String kind, long seed, int size, int ms) implements Task<Object> {
  public Strain {
    if (size < 1) throw new IllegalArgumentException("no size");
  }

  public Step<Object> run() {
    return step(kind, seed, size, ms).then(value -> Step.done((Object) value));
  }

  static Step<?> step(String kind, long seed, int size, int ms) {
    return switch (kind) {
      case "bounded" -> Step.bestMove(new Duel(seed, ms), new Spot(0, size));
      case "reachable" -> Step.forward(new Reach(size, 20 + (int) (seed % 20)));
      case "deepening" ->
          Step.first(size, i -> new Deeper(seed, i, ms)).then(hit -> Step.done(hit.get()));
      case "noted" -> Step.all(size, i -> new Noted(mix(seed, i), ms)).then(Strain::fold);
      case "scratch" -> Step.all(size, i -> new Checksum(mix(seed, i), ms)).then(Strain::fold);
      case "table" -> Step.all(size, i -> Lookup.of(mix(seed, i), ms)).then(Strain::fold);
      case "waves" -> Step.forward(new Wave(seed, size, ms));
      case "nested" -> Step.forward(new Nest(seed, size));
      case "spine" -> Step.forward(new Spine(seed, size));
      case "formula" -> formula(seed, size, 0, 0);
      case "reads" -> formula(seed, size, 3000, 2);
      case "vectors" -> Step.forward(new Sum(seed, 0, size)).then(sum -> Step.done(sum[0]));
      case "bulk" ->
          Step.forward(new Bulk(seed, size << 17)).then(all -> Step.done(all[all.length - 1]));
      case "upload" -> Step.done(crc(Inputs.bytes("data.bin")));
      case "hungry" -> Step.all(size, i -> new Hungry(mix(seed, i), ms)).then(Strain::fold);
      default -> throw new IllegalArgumentException(kind);
    };
  }

  // Searches.

  record Spot(int state, int left) {}

  /** Its scores are -1, 0 and 1. Its bounds are true, and often tight. */
  record Duel(long seed, int ms) implements Minimax<Spot> {
    public List<Spot> moves(Spot spot) {
      return next(new Spot((int) spin(spot.state, ms * 4_000L), spot.left));
    }

    public int score(Spot spot) {
      return (int) (mix(seed + 1, spot.state) % 3) - 1;
    }

    public int atLeast(Spot spot) {
      return mix(seed + 2, spot.state) % 4 == 0 ? -1 : exact(spot, -1, 1);
    }

    public int atMost(Spot spot) {
      return mix(seed + 3, spot.state) % 4 == 0 ? exact(spot, -1, 1) : 1;
    }

    List<Spot> next(Spot spot) {
      List<Spot> moves = new ArrayList<>();
      for (int i = 0; i < 4 && spot.left > 0; i++) {
        int state = (int) (mix(seed, spot.state * 64 + spot.left * 4 + i) % 499);
        moves.add(new Spot(state, spot.left - 1));
      }
      return moves;
    }

    int exact(Spot spot, int low, int high) {
      if (spot.left == 0) return score(spot);
      for (Spot move : next(spot)) {
        if (low < high) low = Math.max(low, -exact(move, -high, -low));
      }
      return low;
    }
  }

  /** Subset sum, with one state that throws. Only odd targets meet it, and none is reached. */
  record Reach(int items, int target) implements SharedTask<Boolean> {
    public Step<Boolean> run() {
      if (items == 0 && target == 1) throw new IllegalStateException("at 0");
      if (target <= 0 || items == 0) return Step.done(target == 0);
      int weight = 2 * (1 + items % 5);
      return Step.any(List.of(new Reach(items - 1, target - weight), new Reach(items - 1, target)));
    }
  }

  /** Each limit costs three times the last, and limit 2 finds the answer. */
  record Deeper(long seed, int limit, int ms) implements SharedTask<Optional<Long>> {
    public Step<Optional<Long>> run() {
      long found = spin(mix(seed, limit), ms * 300_000L * (long) Math.pow(3, limit));
      return Step.done(limit >= 2 ? Optional.of(found) : Optional.empty());
    }
  }

  // State that steps must not share.

  static final class Note extends RuntimeException {}

  record Noted(long seed, int ms) implements Task<Long> {
    public Step<Long> run() {
      Note note = new Note();
      long value = burn(seed, ms);
      return Step.done(note.getCause() == null ? value : -1);
    }
  }

  @PerTask
  record Checksum(long seed, int ms) implements Task<Long> {
    static final byte[] BYTES = new byte[8];
    static final ByteBuffer BUFFER = ByteBuffer.wrap(BYTES);

    public Step<Long> run() {
      CRC32 crc = new CRC32();
      for (int n = 0; n < 64; n++) {
        BUFFER.clear();
        BUFFER.putLong(seed ^ n);
        if (spin(n, ms * 10_000L) == n) crc.update(BYTES);
      }
      return Step.done(crc.getValue());
    }
  }

  /** Its argument is a row of a static table. */
  record Lookup(long[] row, int column, int ms) implements Task<Long> {
    static final long[][] TABLE = new long[16][7];

    static {
      for (int i = 0; i < 16 * 7; i++) TABLE[i / 7][i % 7] = mix(i / 7, i % 7);
    }

    static Lookup of(long seed, int ms) {
      return new Lookup(TABLE[(int) (seed % 16)], (int) (seed % 7), ms);
    }

    public Step<Long> run() {
      return Step.done(burn(row[column], ms));
    }
  }

  // Shapes and sizes.

  record Leaf(long value, String ballast, int ms) implements Task<Long> {
    public Step<Long> run() {
      return Step.done(burn(value, ms));
    }
  }

  /** No task of a round exists until all of the last one have ended. */
  record Wave(long seed, int rounds, int ms) implements Task<Long> {
    public Step<Long> run() {
      if (rounds == 0) return Step.done(seed);
      return Step.all(24, i -> new Leaf(mix(seed, i), "", ms))
          .then(Strain::fold)
          .then(next -> Step.forward(new Wave(next, rounds - 1, ms)));
    }
  }

  record Nest(long seed, int depth) implements Task<Object> {
    @SuppressWarnings({"unchecked", "rawtypes"})
    public Step<Object> run() {
      return depth == 0 ? Step.done(seed) : (Step) Step.all(List.of(new Nest(seed, depth - 1)));
    }
  }

  record Spine(long seed, int depth) implements Task<Long> {
    public Step<Long> run() {
      if (depth == 0) return Step.done(seed);
      return Step.all(List.<Task<Long>>of(new Spine(seed, depth - 1), new Leaf(depth, "", 0)))
          .then(two -> Step.done(mix(two.get(0), two.get(1))));
    }
  }

  static Step<Long> formula(long seed, int size, int ballast, int ms) {
    List<Step<Long>> steps = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      String text = ballast == 0 ? "" : i + "x".repeat(ballast);
      steps.add(Step.forward(new Leaf(mix(seed, i), text, ms)));
    }
    return Step.allOf(steps).then(Strain::fold);
  }

  /** Adds vectors of 2 MiB up a binary tree. */
  record Sum(long seed, int from, int to) implements Task<long[]> {
    public Step<long[]> run() {
      if (to - from == 1) {
        long[] vector = Bulk.numbers(burn(mix(seed, from), 8), 1 << 18);
        vector[0] = mix(seed, from) >> 20;
        return Step.done(vector);
      }
      int middle = (from + to) / 2;
      return Step.all(List.of(new Sum(seed, from, middle), new Sum(seed, middle, to)))
          .then(two -> {
            long[] sum = two.get(0).clone(), other = two.get(1);
            for (int i = 0; i < sum.length; i++) sum[i] += other[i];
            return Step.done(sum);
          });
    }
  }

  record Bulk(long seed, int length) implements Task<long[]> {
    static long[] numbers(long seed, int length) {
      long[] numbers = new long[length];
      for (int i = 0; i < length; i++) numbers[i] = mix(seed, i);
      return numbers;
    }

    public Step<long[]> run() {
      return Step.done(numbers(seed, length));
    }
  }

  /** Holds 300 MiB while it works. */
  record Hungry(long seed, int ms) implements Task<Long> {
    public Step<Long> run() {
      long[][] held = new long[300 * 16][];
      for (int i = 0; i < held.length; i++) held[i] = new long[8192];
      return Step.done(burn(seed, ms) + held[(int) (seed % held.length)][0]);
    }
  }

  static long crc(ByteBuffer data) {
    byte[] bytes = new byte[data.limit()];
    data.get(bytes);
    CRC32 crc = new CRC32();
    crc.update(bytes);
    return crc.getValue();
  }

  // A job is one file, so these repeat Probe's.

  static Step<Long> fold(List<Long> values) {
    long total = 7;
    for (long value : values) total = mix(total, value);
    return Step.done(total);
  }

  static long mix(long a, long b) {
    long x = (a * 1000003 + b + 1) * 0x2545F4914F6CDD1DL & Long.MAX_VALUE;
    return x ^ (x >> 31);
  }

  static long burn(long value, int ms) {
    return spin(value, ms * 600_000L);
  }

  static long spin(long value, long turns) {
    long x = value | 1;
    for (long i = turns; i > 0; i--) x = (x ^ (x >>> 27)) * 0x2545F4914F6CDD1DL;
    return x == 0 ? 0 : value;
  }
}
