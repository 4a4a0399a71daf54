package quarry.core.members;

import java.util.List;
import java.util.OptionalInt;

/**
 * Estimates how many peers are unlisted, from how many the average registrar has. Each beat carries
 * the sender's figure. A peer takes the median of its neighbours', which a few liars do not move,
 * and a registrar pulls that a little towards its own count.
 */
final class UnlistedEstimate {
  /** Figures travel in this many parts of a peer. */
  private static final int PARTS = 64;

  private static final double OWN_WEIGHT = 0.0625;

  /** Under 1, as a neighbour's figure may hold a part of the same change already. */
  private static final double CHANGE_WEIGHT = 0.75;

  /** The estimate stands still until it is out by this share. */
  private static final double SLACK = 0.04;

  private final MemberList list;
  private double perRegistrar;
  private int lastOwn;
  private int unlisted;

  UnlistedEstimate(MemberList list) {
    this.list = list;
  }

  int unlisted() {
    return unlisted;
  }

  int figure() {
    return (int) (perRegistrar * PARTS);
  }

  /** Once a beat. {@code own} is empty unless this peer is a registrar. */
  void update(List<Neighbour> links, OptionalInt own) {
    double[] heard =
        links.stream()
            .filter(Neighbour::isOpen)
            .mapToDouble(
                link -> Math.clamp((double) link.headcount / PARTS, 0, Segment.MAX_HELD / 2.0))
            .sorted()
            .toArray();
    // Of two in the middle the nearer to its own, so that one liar among two neighbours is ignored.
    double median =
        heard.length == 0
            ? perRegistrar
            : Math.clamp(perRegistrar, heard[(heard.length - 1) / 2], heard[heard.length / 2]);
    perRegistrar = median;
    if (own.isPresent()) {
      // A change that all registrars see, such as a bell, so counts at once.
      int change = own.getAsInt() - lastOwn;
      perRegistrar = Math.max(0, median + OWN_WEIGHT * (lastOwn - median) + CHANGE_WEIGHT * change);
      lastOwn = own.getAsInt();
    }
    int estimate =
        list.mayOmitPeers()
            ? (int) (median * Registrars.count(list.roster()) / Registrars.PER_PEER)
            : 0;
    if (Math.abs(estimate - unlisted) > SLACK * unlisted) {
      unlisted = estimate;
    }
  }
}
