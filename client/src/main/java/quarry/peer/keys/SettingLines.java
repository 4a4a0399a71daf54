package quarry.peer.keys;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** A file that people edit: one setting a line, with blank lines and comments after a #. */
public final class SettingLines {
  /** Text copied from a page or a message has no-break spaces, and marks that nobody sees. */
  private static final Pattern SPACE = Pattern.compile("\\p{Z}");

  private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cf}\\x1A]");

  private SettingLines() {}

  /** {@code parse} refuses a line with an IllegalArgumentException. */
  public static <T> List<T> read(Path file, Function<String, T> parse) throws IOException {
    List<T> settings = new ArrayList<>();
    int number = 0;
    for (String line : PrivateFiles.read(file).lines().toList()) {
      number++;
      String setting = tidy(line.split("#", 2)[0]);
      if (setting.indexOf('\uFFFD') >= 0) {
        throw new IOException(file + " is not UTF-8 text at line " + number + ": save it as UTF-8");
      }
      try {
        if (!setting.isEmpty()) {
          settings.add(parse.apply(setting));
        }
      } catch (IllegalArgumentException e) {
        throw new IOException(file + ", line " + number + ": " + e.getMessage(), e);
      }
    }
    return settings;
  }

  /** Pasted text, as it looks. */
  public static String tidy(String text) {
    return SPACE.matcher(INVISIBLE.matcher(text).replaceAll("")).replaceAll(" ").strip();
  }
}
