package quarry.lab.clients;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Runs programs with a fixed number of cores busy until the last has ended. A core is slower when
 * its neighbours work, as they do in a full grid.
 */
final class BusyCores implements AutoCloseable {
  /** Plain Java recurses where a job has tasks. */
  private static final long STACK_BYTES = 512L << 20;

  private final int cores;
  private final ExecutorService pool;

  /** Written only so that the arithmetic cannot be dropped. */
  private static volatile long spun;

  BusyCores(int cores) {
    this.cores = cores;
    pool =
        Executors.newFixedThreadPool(
            cores, Thread.ofPlatform().daemon().stackSize(STACK_BYTES).factory());
  }

  <T> Future<T> submit(Callable<T> program) {
    return pool.submit(program);
  }

  /** Call it after the last {@link #submit}: the cores that come free then only keep busy. */
  void fill() {
    for (int i = 0; i < cores; i++) {
      pool.execute(BusyCores::spin);
    }
  }

  static <T> T await(Future<T> result) throws InterruptedException {
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("a job failed with no grid", e.getCause());
    }
  }

  @Override
  public void close() {
    pool.shutdownNow();
  }

  private static void spin() {
    while (!Thread.currentThread().isInterrupted()) {
      long state = spun | 1;
      for (int i = 0; i < 1_000_000; i++) {
        state = (state ^ (state >>> 29)) * 6364136223846793005L;
      }
      spun = state;
    }
  }
}
