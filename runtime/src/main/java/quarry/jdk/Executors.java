package quarry.jdk;

import java.util.concurrent.ThreadFactory;

/** See {@link ForkJoinPool}. */
public final class Executors {
  private Executors() {}

  public static ThreadFactory defaultThreadFactory() {
    return java.lang.Thread::new;
  }

  public static ExecutorService newCachedThreadPool(ThreadFactory unused) {
    return new ForkJoinPool();
  }

  public static ExecutorService newFixedThreadPool(int unusedThreads) {
    return new ForkJoinPool();
  }
}
