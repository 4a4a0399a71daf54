package quarry.core.transfer;

import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.members.Members;

/** What it costs the grid to fetch from a peer, the least first. */
enum Distance {
  SAME_CAMPUS,
  OTHER_CAMPUS,
  /** It cannot be dialled, so its bytes may cross a relay's line twice. */
  RELAYED,
  PERHAPS_GONE;

  /** A long member list leaves out casual peers, and for those it gives the guess. */
  static Distance to(PeerId peer, Distance guess, Identity self, Members members) {
    Member member = members.find(peer);
    if (!members.isAlive(peer)) {
      return PERHAPS_GONE;
    } else if (member == null) {
      return guess;
    }
    return member.presence().address().isEmpty() ? RELAYED : between(member.identity(), self);
  }

  /** For two peers with a link of their own. */
  static Distance between(Identity one, Identity other) {
    return one.campus().equals(other.campus()) ? SAME_CAMPUS : OTHER_CAMPUS;
  }
}
