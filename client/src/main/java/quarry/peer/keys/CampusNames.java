package quarry.peer.keys;

import java.util.Collection;
import java.util.HashMap;
import java.util.Locale;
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
    return byFolded.computeIfAbsent(folded(campus), _ -> campus);
  }

  public static boolean areOne(String one, String other) {
    return folded(one).equals(folded(other));
  }

  /** Capitals come first, since STRASSE is Straße. A stray full stop makes no other place. */
  private static String folded(String campus) {
    return MemberNames.folded(campus.toUpperCase(Locale.ROOT)).replaceFirst("\\.$", "");
  }
}
