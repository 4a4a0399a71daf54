package quarry.core.transport;

/**
 * A machine's traffic, in and out, and what its owner allows.
 *
 * @param ceilingBytes what {@code usedBytes} may rise to today
 */
public record TrafficUse(long usedBytes, long ceilingBytes, long bytesPerDay) {
  long leftBytes() {
    return Math.max(1, ceilingBytes - usedBytes);
  }
}
