package quarry.core.work;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import quarry.core.identity.PeerId;

/**
 * The peers whose hints or claims in one job have proved false. Their hints are certified before
 * they are believed, and a task that they only claim to hold is not left to them. That is the whole
 * penalty, so a name needs no proof, and travels with loans and results.
 */
final class Suspects {
  private static final int MAX_NAMES = 128;

  private final Host host;
  private final Share share;
  private final Set<Long> names = new LinkedHashSet<>(0);

  Suspects(Host host, Share share) {
    this.host = host;
    this.share = share;
  }

  Set<Long> names() {
    return names;
  }

  boolean include(PeerId peer) {
    return names.contains(nameOf(peer));
  }

  void add(PeerId peer) {
    host.count("work_suspects");
    addAll(List.of(nameOf(peer)));
  }

  /** Hints that they gave earlier are certified now, before more work comes to rest on them. */
  void addAll(List<Long> others) {
    int known = names.size();
    for (int i = 0; i < others.size() && names.size() < MAX_NAMES; i++) {
      names.add(others.get(i));
    }
    if (names.size() == known) {
      return;
    }
    for (Node root : host.thief.roots()) {
      if (root.holding.share.equals(share)) {
        for (Loan loan : List.copyOf(root.holding.loans)) {
          if (loan.isParked() && include(loan.thief)) {
            host.proofs.want(loan.node);
          }
        }
      }
    }
  }

  private static long nameOf(PeerId peer) {
    return peer.key().a();
  }
}
