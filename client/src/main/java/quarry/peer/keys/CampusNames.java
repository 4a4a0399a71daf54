package quarry.peer.keys;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * The spellings of a cooperative's campuses. Keepers are spread over campuses, and a second
 * spelling of one would pass for another place.
 */
public final class CampusNames {
  private final Map<String, String> byFolded = new HashMap<>();

  /** The first spelling of each campus stands for the later ones. */
  CampusNames(Collection<String> invited) {
    invited.forEach(this::spell);
  }

  /** The campus as it was first written. */
  public String spell(String campus) {
    return byFolded.computeIfAbsent(MemberNames.folded(campus), _ -> campus);
  }

  public static boolean areOne(String one, String other) {
    return MemberNames.folded(one).equals(MemberNames.folded(other));
  }
}
