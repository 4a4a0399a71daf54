package quarry.sim.scenarios.fleet;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import quarry.sim.transport.TrafficKinds;
import quarry.sim.world.Machine;
import quarry.sim.world.ThreadBook;

/**
 * What kept the threads of some machines busy over a stretch of time.
 *
 * @param busy the mean share of a thread
 * @param full how many were busy nearly all the time
 * @param byKind for the mean machine
 */
record ThreadLoad(double busy, double busiest, int full, long lagMs, Map<String, Cost> byKind) {
  private static final double FULL = 0.95;
  private static final int LISTED_KINDS = 14;

  /** In a second. A handshake's time is not with the kind for which the link was dialled. */
  record Cost(double ms, double dials) {
    Cost plus(Cost other) {
      return new Cost(ms + other.ms, dials + other.dials);
    }

    /** With a guess at its handshakes, by which kinds are ranked. */
    private double weight() {
      return ms + 2 * dials;
    }
  }

  /** Takes one stretch after another, of machines that stay the same. */
  static final class Meter {
    private final List<ThreadBook> books;
    private final long[] totalsUs;
    private Map<String, Cost> sums = Map.of();

    Meter(List<Machine> machines) {
      books = machines.stream().map(Machine::thread).toList();
      totalsUs = new long[books.size()];
    }

    ThreadLoad take(long stretchMs) {
      Map<String, Cost> before = sums;
      sums = new HashMap<>();
      double[] busy = new double[books.size()];
      long lagUs = 0;
      for (int i = 0; i < busy.length; i++) {
        ThreadBook book = books.get(i);
        book.busyUs().byKind().forEach((kind, us) -> add(kind, new Cost(us / 1e3, 0)));
        book.dials().byKind().forEach((kind, dials) -> add(kind, new Cost(0, dials)));
        busy[i] = (book.totalUs() - totalsUs[i]) / 1e3 / stretchMs;
        totalsUs[i] = book.totalUs();
        lagUs = Math.max(lagUs, book.takeWorstLagUs());
      }
      double seconds = busy.length * stretchMs / 1e3;
      Map<String, Cost> byKind = new HashMap<>();
      sums.forEach((kind, sum) -> {
        Cost earlier = before.getOrDefault(kind, new Cost(0, 0));
        byKind.put(
            kind, new Cost((sum.ms - earlier.ms) / seconds, (sum.dials - earlier.dials) / seconds));
      });
      var all = Arrays.stream(busy).summaryStatistics();
      int full = (int) Arrays.stream(busy).filter(it -> it > FULL).count();
      return new ThreadLoad(
          all.getAverage(), Math.max(0, all.getMax()), full, lagUs / 1000, byKind);
    }

    private void add(String kind, Cost cost) {
      sums.merge(kind.startsWith(TrafficKinds.PASSED_ON) ? "passed_on" : kind, cost, Cost::plus);
    }
  }

  @Override
  public String toString() {
    return "%.0f%% busy, at most %.0f%%, %d full, lag %d ms, %.0f dials/s; ms/s and dials/s: %s"
        .formatted(
            100 * busy,
            100 * busiest,
            full,
            lagMs,
            byKind.values().stream().mapToDouble(Cost::dials).sum(),
            byKind.entrySet().stream()
                .sorted(Comparator.comparingDouble(it -> -it.getValue().weight()))
                .limit(LISTED_KINDS)
                .map(it ->
                    "%s %.1f/%.1f".formatted(it.getKey(), it.getValue().ms, it.getValue().dials))
                .collect(Collectors.joining(", ")));
  }
}
