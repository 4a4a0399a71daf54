package quarry.core.client;

import quarry.core.blobs.Chunks;

/**
 * How much a client sends in one request, and how long that may take. Both follow the link's speed,
 * so that an answer comes every few seconds for as long as bytes flow.
 */
final class RequestSizer {
  static final int FIRST_PORTION_BYTES = 64 << 10;

  /**
   * What is taken for the speed of an upload or a copy that has not been timed: 256 KB a second.
   */
  static final long USUAL_BYTES_PER_MS = 256;

  /** A gateway that takes less is not waited for. */
  static final long SLOWEST_BYTES_PER_MS = 8;

  static final int MIN_PORTION_BYTES = 16 << 10;

  /** A gateway that freezes is waited for as long as this takes at the usual speed. */
  private static final int MAX_PORTION_BYTES = Chunks.CHUNK_BYTES;

  private static final int MAX_GROWTH = 8;
  private static final long PORTION_MS = 1_500;
  private static final long PORTION_ALLOWANCE_MS = 2 * PORTION_MS;

  private long portionBytes = FIRST_PORTION_BYTES;
  private boolean slow;

  int portionBytes() {
    return (int) portionBytes;
  }

  long allowanceMs(long bytes) {
    return Math.clamp(
        PORTION_ALLOWANCE_MS * bytes / portionBytes,
        bytes / USUAL_BYTES_PER_MS,
        bytes / SLOWEST_BYTES_PER_MS);
  }

  /** Whether the last request was slower than usual, by more than a round trip explains. */
  boolean isSlow() {
    return slow;
  }

  void carried(long bytes, long tookMs) {
    long speed = Math.max(1, bytes / Math.max(1, tookMs));
    slow = tookMs > PORTION_MS / 2 && speed < USUAL_BYTES_PER_MS;
    // A short request that came back soon tells little of the link.
    if (tookMs > PORTION_MS || 2 * bytes >= portionBytes) {
      long fitting = Math.min(speed * PORTION_MS, MAX_GROWTH * bytes);
      portionBytes = Math.clamp(fitting, MIN_PORTION_BYTES, MAX_PORTION_BYTES);
    }
  }

  /** The last request may still be on the link, and the next gateway may be slower. */
  void unanswered() {
    portionBytes = Math.clamp(portionBytes / 2, MIN_PORTION_BYTES, FIRST_PORTION_BYTES);
  }
}
