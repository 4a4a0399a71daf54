package quarry.peer.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import quarry.core.identity.PeerId;
import quarry.model.Malformed;
import quarry.peer.keys.Contact;
import quarry.wire.PeerListing;

/** Which peers a client remembers. */
final class PeerSample {
  /** If one in five can be dialled, all of so many are hidden once in 45,000 times. */
  static final int KEPT = 48;

  private PeerSample() {}

  /**
   * A random sample of the listed peers, the steady ones first. The gateway may be cut off or lie,
   * so its list displaces at most half of a full sample, and never makes one shorter.
   */
  static List<Contact> renew(List<Contact> old, List<PeerListing> listed) {
    List<PeerListing> peers = new ArrayList<>(listed);
    Collections.shuffle(peers);
    peers.sort(Comparator.comparing(peer -> !peer.getSteady()));
    List<Contact> fresh =
        peers.stream()
            .filter(peer -> !peer.getShunned() && !peer.getAddress().isEmpty())
            .flatMap(peer -> contact(peer).stream())
            .limit(KEPT)
            .toList();
    List<Contact> sample = new ArrayList<>(fresh.stream().limit(KEPT / 2).toList());
    // A peer may have moved, or have been given a new key.
    old.forEach(known ->
        sample.add(fresh.stream().filter(it -> isSame(it, known)).findFirst().orElse(known)));
    sample.addAll(fresh);
    List<Contact> kept = new ArrayList<>();
    for (Contact contact : sample) {
      if (kept.size() < KEPT && kept.stream().noneMatch(it -> isSame(it, contact))) {
        kept.add(contact);
      }
    }
    return kept;
  }

  private static boolean isSame(Contact listed, Contact other) {
    return listed.address().equals(other.address())
        || (listed.key() != null && listed.key().equals(other.key()));
  }

  private static Optional<Contact> contact(PeerListing peer) {
    try {
      return Contact.announced(peer.getAddress(), PeerId.from(peer.getPeerKey()));
    } catch (Malformed nonsense) {
      return Optional.empty();
    }
  }
}
