package quarry.core.client;

import quarry.core.blobs.Chunks;

/**
 * The time that a large upload may stand still, on top of its limit. A client soon leaves a silent
 * gateway, but if the next are silent too, it may be its own link that has stalled.
 */
final class UploadStallBudget {
  private static final long LONGEST_MS = 12_000;

  private long spareMs;
  private long leftMs;

  /** All of them together may take as long as the upload would at the usual speed. */
  UploadStallBudget(long bytes) {
    spareMs = Math.max(0, bytes - Chunks.CHUNK_BYTES) / RequestSizer.USUAL_BYTES_PER_MS;
  }

  /** Data has been sent, and the silence from now on may be a stall. */
  void expect() {
    leftMs = Math.min(spareMs, LONGEST_MS);
  }

  /** A gateway has answered, or the link to it has broken. */
  void end() {
    leftMs = 0;
  }

  long leftMs() {
    return leftMs;
  }

  /** Returns how much of that silence goes uncounted. */
  long excuse(long silentMs) {
    long excusedMs = Math.min(silentMs, leftMs);
    leftMs -= excusedMs;
    spareMs -= excusedMs;
    return excusedMs;
  }
}
