package quarry.sim.scenarios.fleet;

import java.time.Duration;
import java.util.function.Consumer;
import quarry.sim.grid.Grid;

/** Tells the user how far a run has come, and how long that took. */
final class Progress {
  private static final long EVERY_MS = 15_000;

  private final Grid grid;
  private final long firstJobMs;
  private final Consumer<String> user;
  private final long startNanos = System.nanoTime();

  Progress(Grid grid, long firstJobMs, Consumer<String> user) {
    this.grid = grid;
    this.firstJobMs = firstJobMs;
    this.user = user;
  }

  void tellLater() {
    grid.world().after(EVERY_MS, this::tell);
  }

  /** How long the run has taken on this machine. */
  long wallS() {
    return Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
  }

  private void tell() {
    user.accept(
        "At %+d s from the first job: %d jobs are open. %,d events took %d s."
            .formatted(
                (grid.world().nowMs() - firstJobMs) / 1000,
                grid.orders().stream().filter(order -> !order.isClosed()).count(),
                grid.world().events(),
                wallS()));
    tellLater();
  }
}
