package quarry.jdk;

/** See {@link ForkJoinPool}. */
public interface ExecutorService {
  void shutdown();
}
