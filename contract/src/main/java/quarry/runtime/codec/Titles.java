package quarry.runtime.codec;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The short texts that name tasks in titles and messages. */
public final class Titles {
  private static final Pattern RECORD = Pattern.compile("\\w+\\[(.*)]");
  private static final Pattern PLAIN_COMPONENT = Pattern.compile("(\\w+)=([\\w.+-]*)");

  private Titles() {}

  /** Whether that text of a record shows all its components, each a number or a plain word. */
  public static boolean showsAll(String text) {
    Matcher record = RECORD.matcher(text);
    if (!record.matches() || text.contains("...")) {
      return false;
    }
    Set<String> names = new HashSet<>();
    return Arrays.stream(record.group(1).split(", ", -1))
        .map(PLAIN_COMPONENT::matcher)
        .allMatch(it -> it.matches() && names.add(it.group(1)) && !it.group(2).equals("null"));
  }

  /** Protobuf would replace half of a surrogate pair, so each is escaped. */
  public static String clip(String text, int maxChars) {
    StringBuilder kept = new StringBuilder();
    for (int i = 0; i < text.length(); ) {
      if (kept.length() >= maxChars) {
        return kept + "...";
      }
      int point = text.codePointAt(i);
      i += Character.charCount(point);
      if (Character.getType(point) == Character.SURROGATE) {
        kept.append("\\u%04X".formatted(point));
      } else {
        kept.appendCodePoint(point);
      }
    }
    return kept.toString();
  }
}
