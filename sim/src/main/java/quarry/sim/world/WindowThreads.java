package quarry.sim.world;

import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs the parts of one window after another, on the caller's thread and on whichever threads of
 * its fork-join pool are free. A window often takes less time than waking a thread does, so a
 * thread spins between windows. No window waits for a thread that has not taken a part.
 */
final class WindowThreads {
  private static final long SPIN_NANOS = 20_000;

  /** A thread that has had no part for so long goes back to the pool. */
  private static final long PATIENCE_NANOS = 5_000_000;

  private final List<Runnable> parts;
  private final AtomicInteger untaken = new AtomicInteger();
  private final AtomicInteger unfinished = new AtomicInteger();

  /** Those that are still queued in the pool count too. */
  private final AtomicInteger helpers = new AtomicInteger();

  private volatile @Nullable Throwable failure;

  /** The parts are begun in this order. */
  WindowThreads(List<Runnable> parts) {
    this.parts = List.copyOf(parts.reversed());
  }

  /** Runs each part once, and returns when all have ended. */
  void runAll() {
    unfinished.set(parts.size());
    untaken.set(parts.size());
    ForkJoinPool pool = ForkJoinTask.getPool();
    int wanted = pool == null ? 0 : Math.min(pool.getParallelism(), parts.size() / 2) - 1;
    for (int missing = wanted - helpers.get(); missing > 0; missing--) {
      helpers.incrementAndGet();
      var _ = ForkJoinTask.adapt(this::help).fork();
    }
    runUntaken();
    for (long sinceNanos = System.nanoTime(); unfinished.get() > 0; ) {
      pause(sinceNanos);
    }
    if (failure != null) {
      throw new IllegalStateException("a part of the window failed", failure);
    }
  }

  private void help() {
    long sinceNanos = System.nanoTime();
    while (System.nanoTime() - sinceNanos < PATIENCE_NANOS) {
      if (untaken.get() > 0) {
        runUntaken();
        sinceNanos = System.nanoTime();
      } else {
        pause(sinceNanos);
      }
    }
    helpers.decrementAndGet();
  }

  private void runUntaken() {
    int finished = 0;
    for (int next = untaken.decrementAndGet(); next >= 0; next = untaken.decrementAndGet()) {
      try {
        parts.get(next).run();
      } catch (RuntimeException | Error e) {
        failure = e;
      }
      finished++;
    }
    unfinished.addAndGet(-finished);
  }

  /** On a busy machine the thread that all wait for may need this core. */
  @SuppressWarnings("ThreadPriorityCheck")
  private static void pause(long sinceNanos) {
    if (System.nanoTime() - sinceNanos < SPIN_NANOS) {
      Thread.onSpinWait();
    } else {
      Thread.yield();
    }
  }
}
