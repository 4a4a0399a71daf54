package quarry.core.members;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;

/**
 * The listed peers at which an unlisted one registers. One pair follows from the machine's key, so
 * that it can be found by name. The other follows from its owner's position, so that it can be
 * drawn at random, and nobody is drawn more often for having made more keys.
 */
final class Registrars {
  static final int PAIR = 2;
  static final int PER_PEER = 2 * PAIR;

  /** With one probe, a registrar's load would follow the gap before it: up to 5 times the mean. */
  private static final int PROBES = 8;

  private record Probe(int rank, long distance) {}

  private Registrars() {}

  /** Multi-probe consistent hashing: those that follow most closely on any of the key's probes. */
  static List<PeerId> byKey(Roster roster, PeerId peer) {
    List<Probe> probes = new ArrayList<>();
    SplittableRandom points = new SplittableRandom(peer.key().c());
    for (int i = 0; i < PROBES && count(roster) > 0; i++) {
      long point = points.nextLong();
      int rank = rankAt(roster, point);
      probes.add(new Probe(rank, machines(roster, rank).getFirst().position - point));
    }
    return probes.stream()
        .sorted(Comparator.comparing(Probe::distance, Long::compareUnsigned))
        .map(Probe::rank)
        .distinct()
        .limit(PAIR)
        .map(rank -> machines(roster, rank))
        .map(machines -> machines.get(Math.floorMod(peer.key().b(), machines.size())).peer())
        .toList();
  }

  /** The next on the ring. All owners of one {@link #segment} have the same. */
  static List<PeerId> byPosition(Roster roster, long position) {
    return IntStream.range(0, Math.min(PAIR, count(roster)))
        .mapToObj(i -> machines(roster, rankAt(roster, position) + i).getFirst().peer())
        .toList();
  }

  /** The same, in the order in which the peer takes them as its relay. */
  static List<PeerId> byPosition(Roster roster, Identity peer) {
    List<PeerId> pair = byPosition(roster, Listing.positionOf(peer.owner()));
    return peer.peer().key().d() % 2 == 0 ? pair : pair.reversed();
  }

  /** How many owners have a registrar, and so into how many segments they cut the ring. */
  static int count(Roster roster) {
    return roster.owners(Group.REGISTRARS);
  }

  /** The rank of the segment that holds the position. There must be a registrar. */
  static int rankAt(Roster roster, long position) {
    return roster.ownersBefore(Group.REGISTRARS, position) % count(roster);
  }

  /** The positions after one registrar's, up to and including the next one's. */
  static Arc segment(Roster roster, int rank) {
    return new Arc(
        machines(roster, rank - 1).getFirst().position + 1,
        machines(roster, rank).getFirst().position);
  }

  private static List<Listing> machines(Roster roster, int rank) {
    return roster.owner(Group.REGISTRARS, Math.floorMod(rank, count(roster)));
  }
}
