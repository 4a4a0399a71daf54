package quarry.runtime.search;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.wire.Note;
import quarry.wire.TeamNote;

/** The latest games of one job for which this worker is in a team. */
public final class Teams {
  /** So many can run side by side, beyond which a captain may find that it has been forgotten. */
  private static final int MAX_SEARCHES = 64;

  /** Of all its captains, in some 60 MB. The oldest have most likely finished. */
  private static final int MAX_CLAIMS = 4 * Claims.MAX_CLAIMS;

  private final Map<Long, Team> bySearch = new LinkedHashMap<>(4, 0.75f, true);

  /** From any thread. Any bytes are safe. {@code post} sends what answers it at once. */
  public void hear(Note note, Consumer<Note> post) {
    try {
      TeamNote body = TeamNote.parseFrom(note.getBody());
      Team team = find(body.getSearch());
      if (team != null) {
        team.hear(new Team.Heard(note.getPeer(), note.getOwner(), body), post);
      }
    } catch (InvalidProtocolBufferException fromALiar) {
      // It says nothing.
    }
  }

  synchronized Team of(Hash search, Tables tables) {
    while (bySearch.size() > MAX_SEARCHES
        || bySearch.values().stream().mapToLong(Team::claimsHeld).sum() > MAX_CLAIMS) {
      bySearch.remove(bySearch.keySet().iterator().next());
    }
    return bySearch.computeIfAbsent(search.a(), _ -> new Team(search, tables));
  }

  private synchronized @Nullable Team find(long search) {
    return bySearch.get(search);
  }
}
