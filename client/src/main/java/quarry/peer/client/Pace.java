package quarry.peer.client;

import java.time.Duration;
import quarry.core.client.Client;

/**
 * How many parts of one download may be on their way, and when one is late. Too many for the link
 * would all seem late and be asked for again, and the copies would fill it.
 */
final class Pace {
  static final int WIDEST = 12;

  private static final long QUICK_MS = Client.PART_PATIENCE_MS / 2;

  /** It leaves time to try several gateways. */
  private static final long LONGEST_PATIENCE_MS = 15_000;

  private int window = 1;
  private int begun;
  private int ended;
  private long patienceMs = Client.PART_PATIENCE_MS;

  /** Waits for the turn of the part with this number, from 0, and gives its patience. */
  synchronized long begin(int number) throws InterruptedException {
    while (number > begun || begun - ended >= window) {
      wait();
    }
    begun++;
    notifyAll();
    return patienceMs;
  }

  synchronized void end(Duration took) {
    ended++;
    window = took.toMillis() < QUICK_MS ? Math.min(WIDEST, window + 1) : Math.max(1, window / 2);
    patienceMs = Math.clamp(3 * took.toMillis(), Client.PART_PATIENCE_MS, LONGEST_PATIENCE_MS);
    notifyAll();
  }
}
