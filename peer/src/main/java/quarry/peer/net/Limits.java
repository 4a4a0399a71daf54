package quarry.peer.net;

import quarry.core.transport.LinkRules;

/**
 * The caps on a peer's use of the network.
 *
 * @param idleLinks above this many, an idle peer closes links that have been quiet for some seconds
 * @param links the most links, of peers and clients together
 * @param linksPerOwner the most links with one member's machines
 * @param packetsPerOwnerPerSecond beyond this rate, one member's links are read more slowly
 * @param queuedBytes the most that waits to be sent, and the most that is half received
 * @param tickMs the unit in which silence and idleness are counted
 */
public record Limits(
    int idleLinks,
    int links,
    int linksPerOwner,
    int dialsPerSecond,
    int packetsPerOwnerPerSecond,
    long queuedBytes,
    long tickMs) {
  public static final Limits DEFAULT =
      new Limits(
          LinkRules.IDLE_LINKS,
          LinkRules.MAX_LINKS,
          256,
          LinkRules.DIALS_PER_SECOND,
          10_000,
          LinkRules.QUEUED_BYTES,
          LinkRules.TICK_MS);

  /** Making this much of objects takes about as long as handling a plain packet. */
  private static final double WEIGHT_PER_PACKET = 4 << 10;

  /** How many packets a frame counts as, if its objects weigh so much. */
  static double packetsFor(long weight) {
    return Math.max(1, weight / WEIGHT_PER_PACKET);
  }
}
