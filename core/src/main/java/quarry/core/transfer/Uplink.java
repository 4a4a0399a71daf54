package quarry.core.transfer;

import java.util.ArrayList;
import java.util.List;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;

/**
 * Keeps what this peer sends to crowds down to what its line carries in a moment. A protocol cannot
 * see the queues in kernels, routers and relays, so it counts what has no receipt yet, and lets
 * that grow only while receipts come soon.
 */
final class Uplink {
  private static final long TARGET_MS = 250;
  private static final long MIN_BYTES = 256 << 10;
  private static final long MAX_BYTES = 8 << 20;

  /** So many members are served at once whatever the window, so one alone cannot block the line. */
  private static final int MIN_MEMBERS = 2;

  // A part without a receipt stops counting after a time between these.
  private static final long SHORTEST_WAIT_MS = 1000;
  private static final long LONGEST_WAIT_MS = 16_000;

  private record Sent(int serial, Identity to, long bytes, long atMs) {}

  /** The oldest first. */
  private final List<Sent> unconfirmed = new ArrayList<>(0);

  private long limitBytes = 3 * MIN_BYTES;
  private long waitMs = 2 * SHORTEST_WAIT_MS;
  private int lastSerial;

  boolean isIdleFor(Identity asker, long nowMs) {
    expire(nowMs);
    return unconfirmedBytes() < limitBytes / 2
        || (isAmongFirst(MIN_MEMBERS, asker)
            && nowMs - unconfirmed.getFirst().atMs > SHORTEST_WAIT_MS);
  }

  /** A pressing request may take the window to twice its size. */
  boolean hasRoomFor(Identity asker, boolean isPressing, long nowMs) {
    expire(nowMs);
    int times = isPressing ? 2 : 1;
    return unconfirmedBytes() < times * limitBytes || isAmongFirst(MIN_MEMBERS + times - 1, asker);
  }

  private boolean isAmongFirst(int members, Identity asker) {
    List<OwnerId> served = unconfirmed.stream().map(sent -> sent.to.owner()).distinct().toList();
    return served.size() < members && !served.contains(asker.owner());
  }

  /** Gives the serial that the receipt must have. */
  int send(Identity to, long bytes, long nowMs) {
    lastSerial = lastSerial % Integer.MAX_VALUE + 1;
    unconfirmed.add(new Sent(lastSerial, to, bytes, nowMs));
    return lastSerial;
  }

  void receipt(PeerId from, int serial, long nowMs) {
    for (Sent sent : unconfirmed) {
      if (sent.serial == serial && sent.to.peer().equals(from)) {
        confirm(sent, nowMs);
        return;
      }
    }
  }

  private void expire(long nowMs) {
    if (unconfirmed.removeIf(sent -> nowMs - sent.atMs > waitMs)) {
      // Nothing has overtaken it, so this line may be the slow one.
      waitMs = Math.min(LONGEST_WAIT_MS, 2 * waitMs);
      limitBytes = Math.max(MIN_BYTES, limitBytes / 2);
    }
  }

  private void confirm(Sent sent, long nowMs) {
    long tookMs = nowMs - sent.atMs;
    if (tookMs > TARGET_MS) {
      limitBytes = Math.max(MIN_BYTES, limitBytes - sent.bytes / 8);
    } else if (unconfirmedBytes() >= limitBytes / 2) {
      limitBytes = Math.min(MAX_BYTES, limitBytes + sent.bytes / 4);
    }
    waitMs = Math.clamp((waitMs + 3 * tookMs) / 2, SHORTEST_WAIT_MS, LONGEST_WAIT_MS);
    // What this one has far overtaken is held up at its receiver, and not on this line.
    unconfirmed.removeIf(
        other -> other.equals(sent) || nowMs - other.atMs > 2 * tookMs + TARGET_MS);
  }

  private long unconfirmedBytes() {
    return unconfirmed.stream().mapToLong(Sent::bytes).sum();
  }
}
