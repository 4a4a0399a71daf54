package quarry.sim.scenarios.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import quarry.sim.grid.Order;
import quarry.sim.history.Spread;

/** How long the small jobs took, by when they were submitted. */
final class SmallJobTimes {
  private record Entry(long atMs, Order order) {}

  private final List<Entry> entries = new ArrayList<>();

  void add(long atMs, Order order) {
    entries.add(new Entry(atMs, order));
  }

  /** One that was cancelled, or is still open, counts with the time that it has had. */
  Spread seconds(LongPredicate submittedAtMs) {
    return Spread.of(
        entries.stream()
            .filter(entry -> submittedAtMs.test(entry.atMs()))
            .map(entry -> entry.order().tookMs() / 1000.0)
            .toList());
  }
}
