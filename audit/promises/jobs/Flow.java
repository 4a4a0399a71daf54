import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.*;
import java.util.zip.CRC32;
import quarry.api.*;

/** Jobs whose data comes on demand, from inputs or from other tasks. answers.py has their values. */
public record Flow(String kind, long seed, int size, int ms) implements Task<Long> {
  static final int PARTS = 16, WIDTH = 4, TILE = 6000;

  public Flow {
    if (size < 1) throw new IllegalArgumentException("no size");
  }

  public Step<Long> run() {
    // A fault at the acknowledgement must come before any read has copied a chunk.
    long start = burn(seed, ms > 100 ? 4 * ms : 0);
    int pause = ms;
    return switch (kind) {
      case "ranges" -> Step.forward(new Pass(start, 1, ms));
      case "passes" -> Step.forward(new Pass(start, 3, ms));
      case "spoilt" ->
          Step.forward(new Pass(start, 1, ms))
              .then(sum -> {
                throw new IllegalStateException("at " + sum);
              });
      case "peeks" -> Step.all(PARTS, i -> new Peek(mix(start, i), pause)).then(Flow::fold);
      case "folder" -> Step.all(PARTS, i -> new Drawer(i, pause)).then(Flow::fold);
      case "stage" -> Step.all(size, i -> new Stage(mix(seed, i), pause)).then(Flow::fold);
      case "lattice" -> lattice(start, size, ms);
      default -> throw new IllegalArgumentException(kind);
    };
  }

  // Inputs.

  /** Reads every byte once. The last pass's value says which task gets which range. */
  record Pass(long sum, int left, int ms) implements Task<Long> {
    public Step<Long> run() {
      if (left == 0) return Step.done(sum);
      return Step.all(PARTS, i -> new Range((int) ((sum % PARTS + i) % PARTS), sum, ms))
          .then(Flow::fold)
          .then(next -> Step.forward(new Pass(next, left - 1, ms)));
    }
  }

  record Range(int part, long salt, int ms) implements Task<Long> {
    public Step<Long> run() {
      long size = Inputs.size("data.bin");
      long from = size * part / PARTS, to = size * (part + 1) / PARTS;
      long crc = crc(Inputs.bytes("data.bin", from, (int) (to - from)));
      return Step.done(burn(mix(salt, crc), ms));
    }
  }

  /** Short reads, each of which says where the next is. */
  record Peek(long seed, int ms) implements Task<Long> {
    public Step<Long> run() {
      long at = seed, room = Inputs.size("data.bin") - 700;
      for (int i = 0; i < 4; i++) {
        at = burn(mix(at, crc(Inputs.bytes("data.bin", at % room, 700))), ms / 4);
      }
      return Step.done(at);
    }
  }

  record Drawer(int index, int ms) implements Task<Long> {
    public Step<Long> run() {
      List<Long> sums = new ArrayList<>();
      for (String name : Inputs.names("d" + burn(index, ms) + "/")) {
        sums.add(crc(Inputs.bytes(name)));
      }
      return fold(sums);
    }
  }

  /** Reads another job's value, which is a number or a text. */
  record Stage(long salt, int ms) implements Task<Long> {
    public Step<Long> run() {
      Object earlier = Inputs.result("earlier");
      long value =
          earlier instanceof String text ? crc(ByteBuffer.wrap(text.getBytes(UTF_8))) : (Long) earlier;
      return Step.done(burn(mix(salt, value), ms));
    }
  }

  static long crc(ByteBuffer data) {
    byte[] bytes = new byte[data.remaining()];
    data.get(bytes);
    CRC32 crc = new CRC32();
    crc.update(bytes);
    return crc.getValue();
  }

  // A graph.

  /** Each tile needs two of the row above, and is needed by two of the row below. */
  static Step<Long> lattice(long seed, int rows, int ms) {
    List<Step<long[]>> row = new ArrayList<>();
    for (int i = 0; i < WIDTH; i++) {
      row.add(Step.forward(new Tile(new long[] {seed}, new long[] {i}, ms)));
    }
    for (int r = 1; r < rows; r++) {
      List<Slot<long[]>> down = new ArrayList<>(), across = new ArrayList<>();
      for (int i = 0; i < WIDTH; i++) {
        down.add(new Slot<>("down " + r + " " + i));
        across.add(new Slot<>("across " + r + " " + i));
        row.get(i).to(down.get(i), across.get(i));
      }
      int turn = 1 + (int) (mix(seed, r) % (WIDTH - 1));
      row = new ArrayList<>();
      for (int i = 0; i < WIDTH; i++) {
        Slot<long[]> other = across.get((i + turn) % WIDTH);
        row.add(Step.both(down.get(i), other, (a, b) -> Step.forward(new Tile(a, b, ms))));
      }
    }
    return Step.allOf(row)
        .then(tiles -> fold(tiles.stream().map(tile -> Arrays.stream(tile).sum()).toList()));
  }

  record Tile(long[] a, long[] b, int ms) implements Task<long[]> {
    public Step<long[]> run() {
      long[] tile = new long[TILE];
      for (int i = 0; i < TILE; i++) {
        tile[i] = (3 * a[i % a.length] + b[(i + 1) % b.length] + i) % 1_000_003;
      }
      tile[0] = burn(tile[0], ms);
      return Step.done(tile);
    }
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
    long x = value | 1;
    for (long i = ms * 600_000L; i > 0; i--) x = (x ^ (x >>> 27)) * 0x2545F4914F6CDD1DL;
    return x == 0 ? 0 : value;
  }
}
