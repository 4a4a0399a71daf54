package quarry.runtime.sandbox.support;

/**
 * Searches of a text for another. The JDK's take up to the product of the two lengths, and cannot
 * be stopped. So it looks only for the start of a long one, and each near match pays for itself.
 */
public final class Substrings {
  private static final int HEAD_CHARS = 32;
  private static final int CHAR_FUEL = 2;

  private Substrings() {}

  public static boolean contains(String text, CharSequence part) {
    return indexOf(text, part.toString()) >= 0;
  }

  public static int indexOf(CharSequence text, String part) {
    return indexOf(text, part, 0);
  }

  public static int indexOf(CharSequence text, String part, int from) {
    String head = headOf(part);
    int found = next(text, head, from);
    while (isOnlyNear(text, found, part)) {
      found = next(text, head, found + 1);
    }
    Meter.allocate((long) (found < 0 ? text.length() : found) - Math.max(0, from));
    return found;
  }

  public static int indexOf(String text, String part, int from, int to) {
    String head = headOf(part);
    int found = text.indexOf(head, from, to);
    while (isOnlyNear(text, found, part)) {
      found = text.indexOf(head, found + 1, to);
    }
    Meter.allocate((found < 0 ? to : found) - from);
    return found >= 0 && part.length() <= to - found ? found : -1;
  }

  public static int lastIndexOf(CharSequence text, String part) {
    return lastIndexOf(text, part, text.length());
  }

  public static int lastIndexOf(CharSequence text, String part, int from) {
    String head = headOf(part);
    int found = previous(text, head, from);
    while (isOnlyNear(text, found, part)) {
      found = previous(text, head, found - 1);
    }
    Meter.allocate((long) Math.min(from, text.length()) - found);
    return found;
  }

  private static String headOf(String part) {
    return part.length() > HEAD_CHARS ? part.substring(0, HEAD_CHARS) : part;
  }

  /** Whether the part's head was found there, and its rest does not follow. */
  private static boolean isOnlyNear(CharSequence text, int at, String part) {
    if (at < 0 || part.length() <= HEAD_CHARS) {
      return false;
    }
    int most = Math.min(part.length(), text.length() - at);
    int same = HEAD_CHARS;
    while (same < most && text.charAt(at + same) == part.charAt(same)) {
      same++;
    }
    Meter.current().charge((long) CHAR_FUEL * same);
    return same < part.length();
  }

  private static int next(CharSequence text, String head, int from) {
    return text instanceof String string
        ? string.indexOf(head, from)
        : text instanceof StringBuilder builder
            ? builder.indexOf(head, from)
            : ((StringBuffer) text).indexOf(head, from);
  }

  private static int previous(CharSequence text, String head, int from) {
    return text instanceof String string
        ? string.lastIndexOf(head, from)
        : text instanceof StringBuilder builder
            ? builder.lastIndexOf(head, from)
            : ((StringBuffer) text).lastIndexOf(head, from);
  }
}
