import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import quarry.api.Step;
import quarry.api.Task;

/** A random job whose tasks, captures and values are of every size and shape. */
public record Heavy(long seed, int size, Object data) implements Task<Object> {
  public Heavy(long seed) {
    this(seed, 200, null);
  }

  @Override
  @SuppressWarnings("unchecked")
  public Step<Object> run() {
    return (Step<Object>) step(new Random(seed * 0x9E3779B97F4A7C15L));
  }

  private Step<?> step(Random random) {
    if (size <= 1) {
      if (random.nextInt(1000) == 0) {
        throw new IllegalStateException("leaf " + seed);
      }
      if (data instanceof long[] numbers && random.nextInt(4) == 0) {
        numbers[0] += seed;
      }
      return Step.done(random.nextInt(8) == 0 ? data : some(random, false));
    }
    int width = size > 100 && random.nextBoolean() ? 33 + random.nextInt(150) : 1 + random.nextInt(4);
    int each = (size - 1) / width;
    long base = random.nextLong();
    Object shared = random.nextBoolean() ? data : some(random, size > 100 && width < 5);
    boolean own = random.nextBoolean();
    List<Heavy> parts =
        IntStream.range(0, width)
            .mapToObj(i -> new Heavy(base + i, each, own ? some(random, false) : shared))
            .toList();
    Step<List<Object>> all =
        switch (random.nextInt(3)) {
          case 0 -> Step.all(parts);
          case 1 -> Step.all(width, i -> new Heavy(base + i, each, shared));
          default -> Step.allOf(parts.stream().map(Step::forward).toList());
        };
    return switch (random.nextInt(4)) {
      case 0 -> all;
      case 1 -> Step.both(all, all, (a, b) -> Step.done(Arrays.asList(a.getLast(), b.size(), shared)));
      case 2 -> all.then(values -> Step.done(values));
      default -> all.then(values -> Step.forward(new Heavy(base, 1, values)));
    };
  }

  private static Object some(Random random, boolean mayBeHuge) {
    int n = mayBeHuge && random.nextInt(8) == 0 ? 600_000 : 1 << random.nextInt(11);
    return switch (n > 10_000 ? 0 : random.nextInt(6)) {
      case 0, 1 -> random.longs(n).toArray();
      case 2 -> "é".repeat(3 * n) + random.nextInt();
      case 3 -> new BigInteger(64 * n, random);
      case 4 -> new ArrayList<>(random.ints(n).boxed().toList());
      default -> IntStream.range(0, random.nextInt(20) == 0 ? 70 : 3).mapToObj(i -> random.doubles(n).toArray()).toArray(double[][]::new);
    };
  }
}
