import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import quarry.api.BranchAndBound;
import quarry.api.Step;
import quarry.api.Task;

/** The length of the shortest tour of up to 64 random cities, by branch and bound. */
public record Tsp(int cities, long seed) implements Task<Integer> {
  @Override
  public Step<Integer> run() {
    if (cities < 1 || cities > Long.SIZE) {
      throw new IllegalArgumentException("there must be 1 to 64 cities");
    }
    Roads roads = Roads.random(cities, seed);
    return Step.minimum(roads, new Route(0, 1, 0), roads.quickTour())
        .then(best -> Step.done((int) best.orElseThrow().cost()));
  }

  /** From city 0 to the last one, through those whose bits are set. */
  record Route(int last, long visited, int length) {}

  record Roads(int[][] distance, int[][] nearest) implements BranchAndBound<Route> {
    static Roads random(int cities, long seed) {
      Random random = new Random(seed);
      int[][] places = new int[cities][];
      for (int i = 0; i < cities; i++) {
        places[i] = new int[] {random.nextInt(1000), random.nextInt(1000)};
      }
      int[][] distance = new int[cities][cities];
      int[][] nearest = new int[cities][];
      for (int i = 0; i < cities; i++) {
        int[] row = distance[i];
        for (int j = 0; j < cities; j++) {
          int x = places[i][0] - places[j][0];
          int y = places[i][1] - places[j][1];
          row[j] = (int) Math.round(Math.sqrt(x * x + y * y));
        }
        nearest[i] =
            IntStream.range(0, cities)
                .boxed()
                .sorted(Comparator.comparingInt(j -> row[j]))
                .mapToInt(j -> j)
                .toArray();
      }
      return new Roads(distance, nearest);
    }

    @Override
    public boolean isSolution(Route route) {
      return unvisited(route) == 0;
    }

    @Override
    public List<Route> branches(Route route) {
      List<Route> longer = new ArrayList<>(Long.bitCount(unvisited(route)));
      for (int city : nearest[route.last]) {
        if ((route.visited >> city & 1) == 0) {
          int length = route.length + distance[route.last][city];
          longer.add(new Route(city, route.visited | 1L << city, length));
        }
      }
      return longer;
    }

    /** The rest of a tour joins the other cities, and has a road from each end of the route. */
    @Override
    public double bound(Route route) {
      long rest = unvisited(route);
      if (rest == 0) {
        return route.length + distance[route.last][0];
      }
      return route.length + closest(route.last, rest) + closest(0, rest) + spanningTree(rest);
    }

    private long unvisited(Route route) {
      return ~route.visited & -1L >>> -distance.length;
    }

    private int closest(int from, long cities) {
      int i = 0;
      while ((cities >> nearest[from][i] & 1) == 0) {
        i++;
      }
      return distance[from][nearest[from][i]];
    }

    /** Prim's algorithm. An entry is a city's distance from the tree, and then six bits for it. */
    private int spanningTree(long cities) {
      int joined = Long.numberOfTrailingZeros(cities);
      int[] outside = new int[Long.bitCount(cities) - 1];
      for (int i = 0; i < outside.length; i++) {
        cities &= cities - 1;
        outside[i] = 1 << 30 | Long.numberOfTrailingZeros(cities);
      }
      int sum = 0;
      for (int left = outside.length; left > 0; left--) {
        int[] row = distance[joined];
        int least = outside[left - 1];
        least = Math.min(least, row[least & 63] << 6 | least & 63);
        for (int i = 0; i < left - 1; i++) {
          int city = outside[i] & 63;
          int entry = Math.min(outside[i], row[city] << 6 | city);
          outside[i] = Math.max(entry, least);
          least = Math.min(entry, least);
        }
        sum += least >> 6;
        joined = least & 63;
      }
      return sum;
    }

    /** A first tour: always to the nearest city, and then with its crossings undone. */
    int quickTour() {
      int n = distance.length;
      int[] tour = new int[n + 1];
      Route route = new Route(0, 1, 0);
      for (int i = 1; i < n; i++) {
        route = branches(route).getFirst();
        tour[i] = route.last;
      }
      int length = (int) bound(route);
      for (int before = length + 1; length < before; ) {
        before = length;
        for (int i = 1; i < n; i++) {
          for (int j = i + 1; j < n; j++) {
            length -= uncross(tour, i, j);
          }
        }
      }
      return length;
    }

    /** Reverses that part of the tour if that shortens it, and says by how much. */
    private int uncross(int[] tour, int i, int j) {
      int gain =
          distance[tour[i - 1]][tour[i]]
              + distance[tour[j]][tour[j + 1]]
              - distance[tour[i - 1]][tour[j]]
              - distance[tour[i]][tour[j + 1]];
      for (; gain > 0 && i < j; i++, j--) {
        int city = tour[i];
        tour[i] = tour[j];
        tour[j] = city;
      }
      return Math.max(0, gain);
    }
  }
}
