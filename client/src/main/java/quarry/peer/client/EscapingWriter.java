package quarry.peer.client;

import java.io.IOException;
import java.io.Writer;
import java.util.function.IntPredicate;

/**
 * Writes some characters as JSON's escapes: half of a surrogate pair, which no encoding can carry,
 * and those that the caller names.
 */
public final class EscapingWriter extends Writer {
  private final Writer out;
  private final IntPredicate escaped;

  /** The first half of a pair whose second may come with the next write, or 0. */
  private char held;

  public EscapingWriter(Writer out, IntPredicate escaped) {
    this.out = out;
    this.escaped = escaped;
  }

  @Override
  public void write(char[] text, int from, int length) throws IOException {
    StringBuilder fit = new StringBuilder(length + 1);
    for (int i = from; i < from + length; i++) {
      char letter = text[i];
      if (held != 0 && Character.isLowSurrogate(letter)) {
        fit.append(held).append(letter);
        held = 0;
        continue;
      }
      fit.append(releaseHeld());
      if (Character.isHighSurrogate(letter)) {
        held = letter;
      } else if (Character.isLowSurrogate(letter) || escaped.test(letter)) {
        fit.append(escape(letter));
      } else {
        fit.append(letter);
      }
    }
    out.append(fit);
  }

  @Override
  public void flush() throws IOException {
    out.flush();
  }

  /** Leaves the other writer open. */
  @Override
  public void close() throws IOException {
    out.append(releaseHeld()).flush();
  }

  private String releaseHeld() {
    String text = held == 0 ? "" : escape(held);
    held = 0;
    return text;
  }

  private static String escape(char letter) {
    return "\\u%04X".formatted((int) letter);
  }
}
