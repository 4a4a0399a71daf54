package quarry.runtime.codec;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;

/** The invisible character that Windows editors put at the start of a text file. */
public final class ByteOrderMark {
  private ByteOrderMark() {}

  /** UTF-8, unless the mark says UTF-16, as it does after PowerShell's {@code >}. */
  public static Charset charsetOf(byte[] file) {
    boolean wide = file.length >= 2 && (file[0] & file[1] & 0xFE) == 0xFE;
    return wide ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8;
  }

  /** Whether decoded text begins as UTF-32 does, or UTF-16 that has no mark. */
  public static boolean isMisread(String text) {
    return text.lastIndexOf(0, 3) >= 0;
  }

  public static String strip(String text) {
    return text.startsWith("\uFEFF") ? text.substring(1) : text;
  }

  public static BufferedReader skip(BufferedReader text) throws IOException {
    text.mark(1);
    if (text.read() != '\uFEFF') {
      text.reset();
    }
    return text;
  }
}
