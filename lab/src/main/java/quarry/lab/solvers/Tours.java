package quarry.lab.solvers;

import java.util.Comparator;
import java.util.Random;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** The travelling salesman, bounded by spanning trees. */
final class Tours implements Solver {
  private static final int FORKED_CITIES = 8;

  private final int[][] distance;
  private final int[][] nearest;
  private final long all;
  private final AtomicInteger best = new AtomicInteger(Integer.MAX_VALUE);

  Tours(int cities, long seed) {
    Random random = new Random(seed);
    int[] xy = IntStream.generate(() -> random.nextInt(1000)).limit(2L * cities).toArray();
    distance = new int[cities][];
    nearest = new int[cities][];
    for (int i = 0; i < cities; i++) {
      int x = xy[2 * i];
      int y = xy[2 * i + 1];
      int[] row =
          IntStream.range(0, cities)
              .map(j -> (int) Math.round(Math.hypot(x - xy[2 * j], y - xy[2 * j + 1])))
              .toArray();
      distance[i] = row;
      nearest[i] =
          IntStream.range(0, cities)
              .boxed()
              .sorted(Comparator.comparingInt(j -> row[j]))
              .mapToInt(j -> j)
              .toArray();
    }
    all = -1L >>> (Long.SIZE - cities);
  }

  @Override
  public long solve(boolean forks) {
    best.set(firstTour());
    search(0, all - 1, 0, forks ? FORKED_CITIES : 0, new int[2][distance.length]);
    return best.get();
  }

  private void search(int last, long rest, int length, int forked, int[][] scratch) {
    if (rest == 0) {
      best.accumulateAndGet(length + distance[last][0], Math::min);
    } else if (length + closest(last, rest) + closest(0, rest) + tree(rest, scratch)
        >= best.get()) {
      return;
    } else if (forked > 0) {
      ForkJoinTask.invokeAll(
          IntStream.of(nearest[last])
              .filter(city -> has(rest, city))
              .mapToObj(city ->
                  ForkJoinTask.adapt(() ->
                      search(
                          city,
                          rest ^ (1L << city),
                          length + distance[last][city],
                          forked - 1,
                          new int[2][distance.length])))
              .toList());
    } else {
      for (int city : nearest[last]) {
        if (has(rest, city)) {
          search(city, rest ^ (1L << city), length + distance[last][city], 0, scratch);
        }
      }
    }
  }

  private int closest(int from, long cities) {
    int rank = 0;
    while (!has(cities, nearest[from][rank])) {
      rank++;
    }
    return distance[from][nearest[from][rank]];
  }

  /** Prim's algorithm. */
  private int tree(long cities, int[][] scratch) {
    int[] outside = scratch[0];
    int[] reach = scratch[1];
    int count = 0;
    for (long left = cities; left != 0; left &= left - 1) {
      outside[count] = Long.numberOfTrailingZeros(left);
      reach[count++] = Integer.MAX_VALUE;
    }
    int sum = 0;
    for (int next = count - 1; --count > 0; sum += reach[next]) {
      int[] row = distance[outside[next]];
      outside[next] = outside[count];
      reach[next] = reach[count];
      int least = Integer.MAX_VALUE;
      for (int i = 0; i < count; i++) {
        reach[i] = Math.min(reach[i], row[outside[i]]);
        least = Math.min(least, (reach[i] << 6) | i);
      }
      next = least & 63;
    }
    return sum;
  }

  /** To the nearest city each time, and then with stretches reversed while that helps. */
  private int firstTour() {
    int cities = distance.length;
    int[] tour = new int[cities + 1];
    long rest = all - 1;
    for (int i = 1; i < cities; rest ^= 1L << tour[i++]) {
      long open = rest;
      tour[i] =
          IntStream.of(nearest[tour[i - 1]])
              .filter(city -> has(open, city))
              .findFirst()
              .orElseThrow();
    }
    for (int before = Integer.MAX_VALUE; lengthOf(tour) < before; ) {
      before = lengthOf(tour);
      for (int i = 1; i < cities; i++) {
        for (int j = i + 1; j < cities; j++) {
          int[] turned = tour.clone();
          for (int k = i; k <= j; k++) {
            turned[k] = tour[i + j - k];
          }
          tour = lengthOf(turned) < lengthOf(tour) ? turned : tour;
        }
      }
    }
    return lengthOf(tour);
  }

  private int lengthOf(int[] tour) {
    return IntStream.range(1, tour.length).map(i -> distance[tour[i - 1]][tour[i]]).sum();
  }

  private static boolean has(long cities, int city) {
    return ((cities >>> city) & 1) != 0;
  }
}
