package quarry.core.client;

import quarry.core.blobs.Chunks;
import quarry.model.Malformed;
import quarry.model.inputs.InputIndex;

/**
 * How long a client waits for one gateway that is passing inputs on to the keepers. Progress earns
 * time, so a gateway that only claims it can delay a job no more than a slow link would. The client
 * also stays only a little ahead of that progress at first, so that it loses little by leaving.
 */
final class InputPlacementTimeout {
  /** Enough for a gateway to pass over two keepers that hold a segment up. */
  private static final long LONGEST_MS = 45_000;

  /** With the time that the client takes for a segment, enough to pass over one lying keeper. */
  private static final long FIRST_STALL_MS = 3_000;

  /** All keepers fetch a lone segment from the gateway, and it reports nothing meanwhile. */
  private static final long LONE_STALL_MS = 5_000;

  /** Later segments share the links, and a gateway takes 15 s to pass over a dead keeper. */
  private static final long STALL_MS = 18_000;

  private static final long FIRST_LEAD_BYTES = 4L * InputIndex.SEGMENT_BYTES;

  private final long inputBytes;
  private long placedBytes;
  private long creditMs;
  private long sentBytes;
  private long sendingMs;
  private long waitingMs;

  // The last real progress, and how long the gateway has had something to pass on since.
  private long progressBytes;
  private long stalledMs;

  InputPlacementTimeout(long inputBytes) {
    this.inputBytes = inputBytes;
    creditMs =
        Math.clamp(
            inputBytes / RequestSizer.USUAL_BYTES_PER_MS, GatewayRetry.PATIENCE_MS, LONGEST_MS);
  }

  /** Throws {@link Malformed} once the gateway has been waited for long enough. */
  void heard(long claimedBytes, long waitedMs) {
    long nowPlaced = Math.clamp(claimedBytes, placedBytes, inputBytes);
    long earnedMs = (nowPlaced - placedBytes) / RequestSizer.USUAL_BYTES_PER_MS;
    placedBytes = nowPlaced;
    stalledMs += waitedMs;
    waitingMs += waitedMs;
    if (placedBytes >= progressBytes + InputIndex.SEGMENT_BYTES / 2) {
      progressBytes = placedBytes;
      stalledMs = 0;
    }
    creditMs = Math.min(LONGEST_MS, creditMs + earnedMs - waitedMs);
    Malformed.unless(creditMs > 0, "the job's keepers do not take its inputs");
  }

  void sent(long bytes, long tookMs) {
    sentBytes += bytes;
    sendingMs += tookMs;
    stalledMs += sentBytes - placedBytes > InputIndex.SEGMENT_BYTES ? tookMs : 0;
  }

  /** The gateway says that the keepers are still copying. */
  void copying(long waitedMs) {
    waitingMs += waitedMs;
    stalledMs += waitedMs;
  }

  boolean isFarAhead() {
    return progressBytes == 0 && sentBytes > FIRST_LEAD_BYTES;
  }

  /** The gateway may be lying, or only have a slow link. Either way another is likely better. */
  boolean isStalled() {
    return msUntilStalled() < 0;
  }

  long msUntilStalled() {
    long firstMs =
        inputBytes > InputIndex.SEGMENT_BYTES + Chunks.CHUNK_BYTES / 2
            ? FIRST_STALL_MS
            : LONE_STALL_MS;
    if (sentBytes == 0) {
      return STALL_MS - waitingMs;
    }
    long segmentMs = Math.min(sendingMs, sendingMs * InputIndex.SEGMENT_BYTES / sentBytes);
    // Progress may be a lie, so all waits together get little more than sending everything again
    // would take.
    return Math.min(
        (progressBytes == 0 ? firstMs : STALL_MS) + segmentMs - stalledMs,
        STALL_MS + sendingMs - waitingMs);
  }

  long placedBytes() {
    return placedBytes;
  }
}
