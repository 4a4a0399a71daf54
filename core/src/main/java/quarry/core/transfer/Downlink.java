package quarry.core.transfer;

import quarry.core.identity.PeerId;
import quarry.core.kernel.Network;

/**
 * Whether a part that arrives slowly may be asked of another source too. Several slow senders may
 * each have a slow link, or share this peer's own, and only a copy shows which. So there is a
 * credit for copies, which bytes that come quickly fill again.
 */
final class Downlink {
  private static final long MAX_CREDIT_BYTES = 1 << 20;

  private final Network network;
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

  void delivered(PeerId source, int bytes) {
    if (creditBytes < MAX_CREDIT_BYTES && !network.slowSenders().contains(source)) {
      refund(bytes);
    }
  }
}
