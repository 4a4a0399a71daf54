package quarry.peer.client;

import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.regex.Pattern;

/**
 * JSON with its escaped surrogates as plain characters. Jackson refuses a key with half of a pair,
 * as a job's map may have, only if that is escaped.
 */
final class UnescapingReader extends Reader {
  private static final Pattern SURROGATE = Pattern.compile("(?i)\\\\ud[89a-f][0-9a-f]{2}");
  private static final int ESCAPE_CHARS = 6;

  private final Reader in;
  private final char[] chunk = new char[8192];
  private final StringBuilder escape = new StringBuilder();
  private CharBuffer ready = CharBuffer.allocate(0);

  UnescapingReader(Reader in) {
    this.in = in;
  }

  @Override
  public int read(char[] target, int from, int length) throws IOException {
    while (!ready.hasRemaining()) {
      int count = in.read(chunk);
      if (count < 0 && escape.isEmpty()) {
        return -1;
      }
      ready = CharBuffer.wrap(count < 0 ? takeEscape() : unescaped(count));
    }
    int count = Math.min(length, ready.remaining());
    ready.get(target, from, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private CharSequence unescaped(int count) {
    StringBuilder text = new StringBuilder(count);
    for (int i = 0; i < count; i++) {
      if (escape.isEmpty() && chunk[i] != '\\') {
        text.append(chunk[i]);
      } else if (escape.append(chunk[i]).length() == ESCAPE_CHARS
          || (escape.length() == 2 && chunk[i] != 'u')) {
        text.append(takeEscape());
      }
    }
    return text;
  }

  private String takeEscape() {
    String text = escape.toString();
    escape.setLength(0);
    return SURROGATE.matcher(text).matches()
        ? Character.toString((char) Integer.parseInt(text.substring(2), 16))
        : text;
  }
}
