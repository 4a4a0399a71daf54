package quarry.warmup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import quarry.api.Step;
import quarry.api.Task;

/**
 * The job that a new worker practises on. It computes nothing of use, and holds what most jobs do.
 * No job's class may be in the runtime's packages.
 */
@SuppressWarnings("ArrayRecordComponent") // As jobs have them.
public record Practice(String shape, int size, long[] data) implements Task<Long> {
  private static final int[] WEIGHTS = {3, 5, 7};

  public Practice() {
    this("tree", 4, new SplittableRandom(1).longs(600).toArray());
  }

  @Override
  public Step<Long> run() {
    return switch (shape) {
      case "tree" ->
          Step.all(List.of(new Practice("wide", size, data), new Practice("slots", size, data)))
              .then(Practice::sum);
      case "wide" -> Step.all(size, i -> new Practice("leaf", i, data)).then(Practice::sum);
      case "slots" ->
          Step.both(
              Step.forward(new Practice("leaf", 1, data)),
              Step.done(new double[] {size}),
              (first, second) -> Step.done(first + Math.round(second[0])));
      default -> Step.done(leaf() + paths(size) + ("leaf " + size).length());
    };
  }

  private long leaf() {
    double total = 0;
    int[][] table = new int[size + 2][WEIGHTS.length];
    for (int i = 1; i < table.length; i++) {
      for (int j = 0; j < WEIGHTS.length; j++) {
        table[i][j] = Math.max(table[i - 1][j], WEIGHTS[j] * i);
        total += Math.sqrt(table[i][j] + 0.5);
      }
    }
    long[] sorted = Arrays.copyOf(data, 8);
    Arrays.sort(sorted);
    Map<Integer, List<Long>> groups = new HashMap<>();
    for (long x : sorted) {
      groups.computeIfAbsent(Long.bitCount(x ^ (x >>> 29)) % 3, _ -> new ArrayList<>()).add(x);
    }
    return groups.size() + (long) total;
  }

  private static long paths(int n) {
    if (n < 0) {
      throw new IllegalArgumentException("no paths of length " + n);
    }
    return n < 2 ? 1 : paths(n - 1) + paths(n - 2);
  }

  private static Step<Long> sum(List<Long> parts) {
    return Step.done(parts.stream().mapToLong(part -> part).sum());
  }
}
