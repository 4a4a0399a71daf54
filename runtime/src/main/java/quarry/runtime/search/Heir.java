package quarry.runtime.search;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import quarry.wire.Note;
import quarry.wire.TeamNote;

/**
 * Fetches the {@link Estate} of the captain before this one, page by page. A loan is handed over at
 * some age whatever its holder says, so a long search has several captains.
 */
final class Heir {
  private static final long RETRY_NANOS = 100 * Timer.MS;

  // The whole team waits for the first page, and only its plan for the others.
  private static final long FIRST_PAGE_NANOS = 500 * Timer.MS;
  private static final long ALL_PAGES_NANOS = 15_000 * Timer.MS;

  private final ByteString from;
  private boolean hasAsked;
  private long firstAskNanos;
  private long askNanos;
  private int taken;

  /** Of all the claims. Negative until the first page. */
  private int count = -1;

  Heir(ByteString from, long nowNanos) {
    this.from = from;
    askNanos = nowNanos;
  }

  boolean hasBegun() {
    return count >= 0;
  }

  boolean hasAll() {
    return hasBegun() && taken >= count;
  }

  /** Asks for the next page if that is due. False once it has given up. */
  boolean keepsAsking(Team team, long nowNanos, Consumer<Note> post) {
    firstAskNanos = hasAsked ? firstAskNanos : nowNanos;
    hasAsked = true;
    if (nowNanos - askNanos >= 0) {
      askNanos = nowNanos + RETRY_NANOS;
      team.send(from, TeamNote.newBuilder().setWanted(taken), post);
    }
    return nowNanos - firstAskNanos < (hasBegun() ? ALL_PAGES_NANOS : FIRST_PAGE_NANOS);
  }

  /** Whether the note is the next page. */
  boolean takes(Team.Heard heard, long nowNanos) {
    TeamNote.Bequest page = heard.note().getBequest();
    int claims = heard.note().getKeysCount();
    if (!heard.note().hasBequest()
        || !heard.peer().equals(from)
        || page.getFirst() != taken
        || (hasBegun() && claims == 0)) {
      return false;
    }
    count = Math.clamp(page.getCount(), 0, Claims.MAX_CLAIMS);
    count = claims == 0 ? 0 : count;
    taken += claims;
    askNanos = nowNanos;
    return true;
  }
}
