package quarry.sim.scenarios.fleet;

import java.time.Duration;
import java.util.function.Consumer;
import quarry.sim.grid.Grid;
import quarry.sim.history.Report;
import quarry.sim.jobs.Books;

/**
 * Tells the user how far a run has come, so that one which is cut off has still shown something.
 */
final class Progress {
  private static final long EVERY_MS = 15_000;

  private final Grid grid;
  private final long firstJobMs;
  private final int collusion;
  private final ThreadWatch threads;
  private final Consumer<String> user;
  private final long startNanos = System.nanoTime();
  private long neededUs;

  Progress(Grid grid, long firstJobMs, int collusion, ThreadWatch threads, Consumer<String> user) {
    this.grid = grid;
    this.firstJobMs = firstJobMs;
    this.collusion = collusion;
    this.threads = threads;
    this.user = user;
  }

  void tellLater() {
    grid.world().after(EVERY_MS, this::tell);
  }

  void tellOfLoad(Report figures) {
    user.accept("The load has ended, with these figures:\n" + figures);
  }

  /** How long the run has taken on this machine. */
  long wallS() {
    return Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
  }

  private void tell() {
    long nowMs = grid.world().nowMs();
    long neededBeforeUs = neededUs;
    Books.Totals runs = grid.engine().totals();
    neededUs = runs.firstUs() + runs.checkUs();
    double offeredUs = 1000 * grid.offered().coreMs(nowMs - EVERY_MS, nowMs);
    user.accept(
        ("At %+d s from the first job: %d jobs are open, goodput is %.3f, and the worst wait so far"
                + " %.1f s. %,d events took %d s.")
            .formatted(
                (nowMs - firstJobMs) / 1000,
                grid.orders().stream().filter(order -> !order.isClosed()).count(),
                (double) (neededUs - neededBeforeUs) / (collusion + 1) / offeredUs,
                grid.longestWaitS(),
                grid.world().events(),
                wallS()));
    threads
        .take(nowMs - firstJobMs, EVERY_MS)
        .forEach((role, load) -> user.accept("  " + role + ": " + load));
    tellLater();
  }
}
