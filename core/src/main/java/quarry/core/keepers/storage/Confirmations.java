package quarry.core.keepers.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import quarry.core.identity.PeerId;
import quarry.core.members.Members;
import quarry.wire.KeepersMessage.Holding;

/**
 * What other peers have said of their copies of one record. A word lasts only until its peer
 * announces itself anew, as it may then have an old or empty disk.
 */
public final class Confirmations {
  private static final int MAX_PEERS = KeeperContext.REACH + 32;
  private static final int HOLDING_BITS = 2;
  private static final long[] NO_WORDS = {};

  private final List<PeerId> peers = new ArrayList<>(0);

  /** For each peer, its incarnation and then its holding. A keeper has a million of these. */
  private long[] words = NO_WORDS;

  /** Returns whether that is news. */
  public boolean note(PeerId peer, Holding holding, Members members) {
    if (holding == Holding.SAVING || holding == Holding.UNRECOGNIZED) {
      return false;
    }
    boolean news = of(peer) != holding;
    if (!peers.contains(peer)) {
      if (peers.size() >= MAX_PEERS) {
        return false;
      }
      peers.add(peer);
      words = Arrays.copyOf(words, peers.size());
    }
    words[peers.indexOf(peer)] = (members.incarnation(peer) << HOLDING_BITS) | holding.getNumber();
    return news;
  }

  /** {@code SAVING} if it has said nothing. */
  public Holding of(PeerId peer) {
    int at = peers.indexOf(peer);
    return at < 0
        ? Holding.SAVING
        : Holding.forNumber((int) (words[at] & ((1 << HOLDING_BITS) - 1)));
  }

  public List<PeerId> saying(Predicate<Holding> said) {
    return peers.stream().filter(peer -> said.test(of(peer))).toList();
  }

  public void dropStale(Members members) {
    retain(peer -> words[peers.indexOf(peer)] >> HOLDING_BITS == members.incarnation(peer));
  }

  public void retain(Predicate<PeerId> wanted) {
    for (int at = peers.size() - 1; at >= 0; at--) {
      if (!wanted.test(peers.get(at))) {
        peers.remove(at);
        System.arraycopy(words, at + 1, words, at, peers.size() - at);
      }
    }
  }

  public void clear() {
    peers.clear();
  }
}
