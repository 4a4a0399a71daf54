package quarry.cli.coop;

import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quarry.core.identity.PeerId;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.wire.PeerListing;

/**
 * The peers that hold the charter for an operator who has lost the folder: the always-on ones, or
 * all that have an address if those are too few. A change is safe on three of them, so whoever
 * hears from all but two has learnt every safe change.
 *
 * @param listed the peers with an address that the grid lists, online or away
 * @param known the profile's. Peers that come back first from a blackout do not list the others
 */
record Witnesses(List<PeerListing> listed, List<Contact> known, Cooperative cooperative) {
  /** Any two machines may be cut off, or lose their disks. */
  static final int ENOUGH = 3;

  static Witnesses find(GridPoll poll, Cooperative cooperative) throws IOException {
    return new Witnesses(
        Stream.concat(poll.online().stream(), poll.away().stream()).toList(),
        poll.known(),
        cooperative);
  }

  /** The known peers, and up to so many witnesses besides. */
  List<Contact> contacts(int most) {
    boolean areAlwaysOn = areAlwaysOn();
    Stream<Contact> others =
        present()
            .filter(it -> it.getAlwaysOn() || !areAlwaysOn)
            .map(it -> ArrearsPoll.keeperOf(it).contact())
            .filter(Objects::nonNull);
    return Stream.concat(known.stream(), others.distinct().limit(most)).distinct().toList();
  }

  /** How many must have a change on disk. The profile may know peers that are long gone. */
  int needed() {
    int ofCharter = cooperative.charter().getBody().getCrashedKeepers() + 1;
    return Math.clamp(
        Math.max(keysOf(present()).size(), Math.min(all().size(), ofCharter)), 1, ENOUGH);
  }

  int countAmong(Collection<PeerId> peers) {
    Set<PeerId> counted = new HashSet<>(peers);
    if (areAlwaysOn()) {
      counted.retainAll(all());
    }
    return counted.size();
  }

  int countMissingFrom(Collection<PeerId> peers) {
    Set<PeerId> missing = all();
    peers.forEach(missing::remove);
    return missing.size();
  }

  private Set<PeerId> all() {
    if (areAlwaysOn()) {
      return keysOf(present().filter(PeerListing::getAlwaysOn));
    }
    Set<PeerId> all = keysOf(present());
    Set<PeerId> everListed = keysOf(listed.stream());
    known.stream()
        .map(Contact::key)
        .filter(Objects::nonNull)
        .filter(it -> !everListed.contains(it) && !cooperative.isRevoked(it.bytes()))
        .forEach(all::add);
    return all;
  }

  private boolean areAlwaysOn() {
    return keysOf(present().filter(PeerListing::getAlwaysOn)).size() >= ENOUGH;
  }

  /** By the folder as it is now, so a peer is no witness of its own revocation. */
  private Stream<PeerListing> present() {
    Set<String> revoked =
        cooperative.members().stream()
            .filter(it -> cooperative.isRevoked(it.getOwnerKey()))
            .map(it -> it.getName())
            .collect(Collectors.toSet());
    return listed.stream()
        .filter(it -> !it.getGone() && !it.getAddress().isEmpty())
        .filter(it -> !cooperative.isRevoked(it.getPeerKey()))
        .filter(it -> !revoked.contains(it.getOwnerName()));
  }

  private static Set<PeerId> keysOf(Stream<PeerListing> peers) {
    return peers
        .map(it -> PeerId.from(it.getPeerKey()))
        .collect(Collectors.toCollection(HashSet::new));
  }
}
