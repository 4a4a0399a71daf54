package quarry.core.client;

import quarry.model.Malformed;

/**
 * How long a client waits for one gateway that is passing inputs on to the keepers. Progress earns
 * time, so a gateway that only claims it can delay a job no more than a slow link would.
 */
final class Placing {
  /** Enough for a gateway to pass over two keepers that hold a segment up. */
  private static final long LONGEST_MS = 45_000;

  private final long inputBytes;
  private long placedBytes;
  private long creditMs;

  Placing(long inputBytes) {
    this.inputBytes = inputBytes;
    creditMs = Math.clamp(inputBytes / Uplink.USUAL_BYTES_PER_MS, Errand.PATIENCE_MS, LONGEST_MS);
  }

  /** Throws {@link Malformed} once the gateway has been waited for long enough. */
  void heard(long claimedBytes, long waitedMs) {
    long nowPlaced = Math.clamp(claimedBytes, placedBytes, inputBytes);
    long earnedMs = (nowPlaced - placedBytes) / Uplink.USUAL_BYTES_PER_MS;
    placedBytes = nowPlaced;
    creditMs = Math.min(LONGEST_MS, creditMs + earnedMs - waitedMs);
    Malformed.unless(creditMs > 0, "the job's keepers do not take its inputs");
  }

  long placedBytes() {
    return placedBytes;
  }
}
