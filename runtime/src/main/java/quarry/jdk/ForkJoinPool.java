package quarry.jdk;

/** A pool that libraries can make in advance. Giving it work is refused. */
public class ForkJoinPool implements ExecutorService {
  public ForkJoinPool() {}

  public ForkJoinPool(int unusedThreads) {}

  public int getParallelism() {
    return 1;
  }

  @Override
  public void shutdown() {}
}
