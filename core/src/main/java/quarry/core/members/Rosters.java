package quarry.core.members;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signatures;
import quarry.core.identity.Signer;
import quarry.model.Malformed;
import quarry.wire.MembersMessage.Entry;
import quarry.wire.MembersMessage.ShortEntry;

/**
 * Storage for member lists that peers in one process share. It holds only immutable things, so no
 * peer learns anything from it: equal entries become one object, and so do equal parts of lists.
 */
public final class Rosters {
  /** Lists differ near the root most of the time, and sharing those few nodes would gain little. */
  private static final int FIRST_SHARED_DEPTH = 2;

  private static final int NODES_PER_LIST = 32;
  private static final int MAX_NODES = 1 << 20;

  /** Several watchers' verdicts on one peer, and its refutation, may be travelling at once. */
  private static final int VERSIONS_KEPT = 12;

  private static final int MAX_SAVED_LISTS = 2048;

  /** Packing costs time at every look-up, and would save a shorter list under 1 MB. */
  private static final int PACKED_FROM = 1024;

  private static final Listing[] NONE = {};

  /** Each peer's latest listings, the newest first. */
  private final Map<PeerId, Listing[]> known = new HashMap<>();

  /** Copies share it, and only read it. */
  private Set<PeerId> enrolledPeers = new HashSet<>();

  private final Set<PeerId> started = new HashSet<>();
  private final Map<String, Integer> enrolledByCampus = new TreeMap<>();
  private final List<Listing> casual = new ArrayList<>();
  private Roster enrolled = Roster.EMPTY;

  /** A cache by digest. A miss costs only memory. */
  private Roster[] nodes = new Roster[0];

  private int lists;

  /**
   * For a simulated grid that begins converged. Enrol every peer before the first one starts: each
   * then begins, at its first start only, with the list that they would have come to.
   */
  public void enrol(Signer signer, Member.Presence presence) {
    Listing listing = Listing.announce(signer, presence, Abilities.UNSAID, 1, Listing.Kind.LISTED);
    if (enrolledPeers.add(listing.peer())) {
      if (presence.steady()) {
        list(listing);
      } else {
        casual.add(listing);
      }
    }
  }

  private void listEnoughCasual() {
    casual.sort(Comparator.comparing(listing -> !listing.registers));
    for (Listing listing : casual) {
      if (listing.shortfall(enrolled.live) > 0) {
        list(listing);
      }
    }
    casual.clear();
  }

  private void list(Listing listing) {
    note(listing);
    enrolled = enrolled.replace(listing.position, null, listing, this);
    enrolledByCampus.merge(listing.member().identity().campus(), 1, Integer::sum);
  }

  /** Storage for the lists of another thread, which begins with those who are enrolled here. */
  public Rosters copy() {
    listEnoughCasual();
    Rosters copy = new Rosters();
    copy.known.putAll(known);
    copy.enrolledPeers = enrolledPeers;
    copy.enrolledByCampus.putAll(enrolledByCampus);
    copy.enrolled = enrolled;
    copy.lists = enrolled.size;
    return copy;
  }

  /** Counts a new list, and gives it the enrolled one if its peer is due that. */
  Roster open(PeerId peer, Map<String, Integer> liveByCampus) {
    listEnoughCasual();
    lists++;
    int capacity = Math.min(MAX_NODES, Integer.highestOneBit(lists - 1) * NODES_PER_LIST);
    if (capacity > nodes.length) {
      nodes = new Roster[capacity];
    }
    if (!enrolledPeers.contains(peer) || !started.add(peer)) {
      return Roster.EMPTY;
    }
    liveByCampus.putAll(enrolledByCampus);
    return enrolled;
  }

  /** Copies on disk share nothing, and those of a large simulated grid would not fit in memory. */
  boolean mayBeSaved() {
    return enrolledPeers.size() <= MAX_SAVED_LISTS;
  }

  /** Throws {@link Malformed} on a forgery. */
  Listing verify(Entry entry, Signatures signatures) {
    PeerId peer = PeerId.from(entry.getSignature().getSigner().getMachineKey());
    for (Listing seen : known.getOrDefault(peer, NONE)) {
      if (seen.entry().equals(entry)) {
        return seen;
      }
    }
    // The entries of a long list would only push others out of the cache.
    return Listing.verify(entry, packs() ? signatures.forgetful() : signatures);
  }

  /** Lists that share their entries gain more from that, and are better off with them parsed. */
  private boolean packs() {
    return lists == 1 && known.size() >= PACKED_FROM;
  }

  /** The listing that this stands for, if it has been verified before. */
  @Nullable Listing recall(PeerId peer, ShortEntry entry) {
    for (Listing seen : lists == 1 ? NONE : known.getOrDefault(peer, NONE)) {
      if (seen.shortEntry().equals(entry)) {
        return seen;
      }
    }
    return null;
  }

  /** Some listing of the peer, which says where to look for it in one's own list. */
  @Nullable Listing locate(PeerId peer) {
    Listing[] seen = known.get(peer);
    return seen == null ? null : seen[0];
  }

  /** The form in which a list should hold the listing. */
  Listing keep(Listing listing) {
    Listing kept = packs() ? listing.packed() : listing;
    note(kept);
    return kept;
  }

  private void note(Listing listing) {
    Listing[] seen = lists == 1 ? NONE : known.getOrDefault(listing.peer(), NONE);
    if (!Arrays.asList(seen).contains(listing)) {
      Listing[] more = new Listing[Math.min(VERSIONS_KEPT, seen.length + 1)];
      more[0] = listing;
      System.arraycopy(seen, 0, more, 1, more.length - 1);
      known.put(listing.peer(), more);
    }
  }

  /** A list has dropped the peer. Among many lists, another may still have it. */
  void dropped(PeerId peer) {
    if (lists == 1) {
      known.remove(peer);
    }
  }

  @Nullable Roster node(int depth, long digest) {
    Roster node = shares(depth) ? nodes[slot(depth, digest)] : null;
    return node != null && node.digest == digest ? node : null;
  }

  void share(int depth, Roster node) {
    if (shares(depth)) {
      nodes[slot(depth, node.digest)] = node;
    }
  }

  private boolean shares(int depth) {
    return depth >= FIRST_SHARED_DEPTH && nodes.length > 0;
  }

  /** Equal contents at different depths are different nodes, and never meet in one slot. */
  private int slot(int depth, long digest) {
    return (int) (digest + depth) & (nodes.length - 1);
  }
}
