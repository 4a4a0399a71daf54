package quarry.peer.disk;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import quarry.core.kernel.Monitor;

/**
 * Threads that start with the peer and outlive their tasks' errors. Later on, the user's limit on
 * processes may allow no new one.
 */
final class DiskThreads extends ThreadPoolExecutor {
  private final Monitor monitor;

  private DiskThreads(String name, int count, Monitor monitor) {
    super(
        count,
        count,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        Thread.ofPlatform().daemon().name(name).factory());
    this.monitor = monitor;
  }

  static ExecutorService start(String name, int count, Monitor monitor) {
    DiskThreads threads = new DiskThreads(name, count, monitor);
    threads.prestartAllCoreThreads();
    return threads;
  }

  @Override
  public void execute(Runnable task) {
    super.execute(() -> monitor.guard(task));
  }
}
