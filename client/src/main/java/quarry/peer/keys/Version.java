package quarry.peer.keys;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The number of a release. */
public record Version(int major, int minor, int patch) implements Comparable<Version> {
  public static final Version CURRENT = new Version(0, 7, 0);

  /** This machine's system and processor, as in the name of a release's archive. */
  public static final String PLATFORM =
      platform(System.getProperty("os.name"), System.getProperty("os.arch"));

  private static final Pattern TEXT = Pattern.compile("(\\d{1,6})\\.(\\d{1,6})\\.(\\d{1,6})");

  public static Optional<Version> parse(String text) {
    Matcher parts = TEXT.matcher(text);
    return parts.matches()
        ? Optional.of(
            new Version(
                Integer.parseInt(parts.group(1)),
                Integer.parseInt(parts.group(2)),
                Integer.parseInt(parts.group(3))))
        : Optional.empty();
  }

  /** In the words of a JDK's {@code release} file. */
  static String platform(String system, String processor) {
    return (system.replaceFirst("Mac.*", "darwin").replaceFirst(" .*", "")
            + "-"
            + processor.replace("amd64", "x86_64"))
        .toLowerCase(Locale.ROOT);
  }

  public boolean isAfter(Version other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Version other) {
    return Arrays.compare(
        new int[] {major, minor, patch}, new int[] {other.major, other.minor, other.patch});
  }

  @Override
  public String toString() {
    return major + "." + minor + "." + patch;
  }
}
