package quarry.cli;

import java.io.IOException;
import java.time.Duration;

/** Waits for what another process does, which nothing announces. */
public final class Patience {
  private static final Duration POLL = Duration.ofMillis(100);

  /** What is waited for. */
  public interface Condition {
    boolean holds() throws IOException;
  }

  private Patience() {}

  /** Says whether the condition came to hold within the limit. */
  public static boolean await(Duration limit, Condition condition)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.holds()) {
      if (System.nanoTime() - startNanos >= limit.toNanos()) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }
}
