package quarry.peer.keys;

import java.io.IOException;
import java.text.Normalizer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** The names of a cooperative's members. A second spelling of one would be a second vote. */
public final class MemberNames {
  private static final int MAX_LENGTH = 100;
  private static final Pattern UNSEEN = Pattern.compile("[\\p{Z}\\p{Cf}]");

  private final Set<String> exact = new HashSet<>();
  private final Map<String, String> byFolded = new HashMap<>();

  MemberNames(Collection<String> invited) {
    invited.forEach(this::put);
  }

  /** Takes a new name, or exactly one that is there. Throws, with the reason, for any other. */
  public void add(String name) throws IOException {
    String alike = byFolded.get(folded(plain(name, "name")));
    if (alike != null && !exact.contains(name)) {
      throw new IOException(
          "\"%s\" was invited before. For the same person use exactly that name, as one name has one vote; for another, add something that tells them apart"
              .formatted(alike));
    }
    put(name);
  }

  /** Names appear in every signature, and in other people's logs and terminals. */
  public static String plain(String text, String what) throws IOException {
    String name = text.strip();
    if (name.isEmpty()
        || name.length() > MAX_LENGTH
        || name.chars().anyMatch(Character::isISOControl)) {
      throw new IOException("a " + what + " must be one line of 1 to 100 characters");
    }
    return name;
  }

  private void put(String name) {
    exact.add(name);
    byFolded.putIfAbsent(folded(name), name);
  }

  /** The same for spellings that differ only in case, spaces or Unicode form. */
  static String folded(String name) {
    String plain = Normalizer.normalize(name, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
    return UNSEEN.matcher(plain).replaceAll("");
  }
}
