package quarry.runtime.search;

import java.util.List;
import java.util.Optional;
import quarry.wire.TeamNote;

/** What a captain leaves to the next one's {@link Heir}. */
final class Estate {
  /** Anyone may ask, so it gives all of its pages only so many times. */
  private static final int COPIES = 3;

  private final TeamNote.Bequest first;
  private final List<Claim> claims;
  private int pagesLeft;

  Estate(TeamNote.Bequest first, List<Claim> claims) {
    this.first = first;
    this.claims = claims;
    pagesLeft = COPIES * (2 + claims.size() / Team.MAX_CLAIMS_PER_NOTE);
  }

  /** The one that begins with that claim. */
  Optional<TeamNote.Builder> page(int from) {
    if (from < 0 || from > claims.size() || pagesLeft == 0) {
      return Optional.empty();
    }
    pagesLeft--;
    TeamNote.Builder page = TeamNote.newBuilder();
    page.setBequest(
        (from == 0 ? first.toBuilder() : TeamNote.Bequest.newBuilder())
            .setFirst(from)
            .setCount(claims.size()));
    int to = Math.min(claims.size(), from + Team.MAX_CLAIMS_PER_NOTE);
    claims.subList(from, to).forEach(claim -> claim.addTo(page));
    return Optional.of(page);
  }
}
