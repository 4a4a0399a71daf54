package quarry.core.transfer;

import quarry.core.identity.PeerId;
import quarry.core.kernel.Network;

/**
 * How much this peer asks for at once, and whether a part that arrives slowly may be asked of
 * another source too. Several slow senders may each have a slow link, or share this peer's own, and
 * only a copy shows which. So there is a credit for copies, which bytes that come quickly fill
 * again.
 */
final class Downlink {
  private static final long MAX_CREDIT_BYTES = 1 << 20;

  // Of the large parts that are asked for or on their way to the disk.
  private static final long MIN_WINDOW_BYTES = 1 << 20;
  private static final long FIRST_WINDOW_BYTES = 4 << 20;
  private static final long MAX_WINDOW_BYTES = 8 << 20;

  /** Parts that take longer are queueing, and hold their sources' turns meanwhile. */
  private static final long TARGET_MS = 500;

  final Window large = new Window(FIRST_WINDOW_BYTES);

  /** Small payloads have their own, so that they never wait for large ones. */
  final Window small = new Window(4 << 20);

  private final Network network;

  /** A moving mean of the time that a large part takes. */
  private long usualMs;

  private long creditBytes = MAX_CREDIT_BYTES;

  Downlink(Network network) {
    this.network = network;
  }

  /** One slow sender is taken to have a slow link of its own. */
  boolean mayBeSlow() {
    return network.slowSenders().size() > 1;
  }

  boolean spend(int bytes) {
    if (creditBytes < bytes) {
      return false;
    }
    creditBytes -= bytes;
    return true;
  }

  void refund(int bytes) {
    creditBytes = Math.min(MAX_CREDIT_BYTES, creditBytes + bytes);
  }

  long usualMs() {
    return usualMs;
  }

  void delivered(PeerId source, int bytes, long tookMs) {
    if (bytes > Network.BULK_BYTES) {
      usualMs = usualMs == 0 ? tookMs : (3 * usualMs + tookMs) / 4;
      long limitBytes = large.limitBytes + (tookMs < TARGET_MS ? bytes / 4 : -bytes);
      large.limitBytes = Math.clamp(limitBytes, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
    if (creditBytes < MAX_CREDIT_BYTES && !network.slowSenders().contains(source)) {
      refund(bytes);
    }
  }
}
