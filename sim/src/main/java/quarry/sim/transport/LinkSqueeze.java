package quarry.sim.transport;

import java.util.Comparator;
import quarry.core.transport.LinkRules;

/**
 * Leaves a peer the part of its links that the peers of a smaller grid would get in a large one.
 */
public final class LinkSqueeze {
  private final SimTransport transport;
  private final long most;

  /** The links that it uses now are not counted. */
  public LinkSqueeze(SimTransport transport, double times) {
    this.transport = transport;
    long inUse =
        transport.links.all().stream()
            .filter(link -> link.idleTicks() < LinkRules.SPARE_AFTER_TICKS)
            .count();
    most = inUse + Math.round(LinkRules.makesRoomAbove(LinkRules.MAX_LINKS) / times);
  }

  public void retireSurplus() {
    transport.links.all().stream()
        .filter(Link::isOpen)
        .sorted(Comparator.comparingDouble(Link::dispensability))
        .skip(most)
        .forEach(Link::retire);
  }
}
