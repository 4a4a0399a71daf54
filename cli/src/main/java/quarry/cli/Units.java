package quarry.cli;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Times and counts as people write and read them. */
public final class Units {
  private static final Pattern DURATION =
      Pattern.compile("(\\d{1,6}(?:\\.\\d+)?)\\h?(ms|s|m|h|d|seconds?|minutes?|hours?|[dD]ays?)");

  private Units() {}

  public static Duration parseDuration(String text) {
    Matcher parts = DURATION.matcher(text.strip());
    if (!parts.matches()) {
      throw new TypeConversionException("'" + text + "' is not a time such as 90s, 10m, 2h or 7d");
    }
    long unitMs =
        switch (parts.group(2)) {
          case "ms" -> 1;
          case "s", "second", "seconds" -> 1000;
          case "m", "minute", "minutes" -> 60_000;
          case "h", "hour", "hours" -> 3_600_000;
          default -> 86_400_000;
        };
    return Duration.ofMillis(Math.round(Double.parseDouble(parts.group(1)) * unitMs));
  }

  public static String time(long ms) {
    long seconds = ms / 1000;
    if (seconds < 60) {
      return String.format(Locale.ROOT, "%.1f s", ms / 1000.0);
    } else if (seconds < 3600) {
      return seconds / 60 + " min " + seconds % 60 + " s";
    } else if (seconds < 48 * 3600) {
      return seconds / 3600 + " h " + seconds / 60 % 60 + " min";
    }
    return seconds / 86_400 + " days " + seconds / 3600 % 24 + " h";
  }

  /** In the user's time zone. */
  public static String date(long unixMs) {
    return DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm", Locale.ROOT)
        .format(Instant.ofEpochMilli(unixMs).atZone(ZoneId.systemDefault()));
  }

  /** For example "1 peer" and "12,000 peers". */
  public static String count(long number, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", number, noun, number == 1 ? "" : "s");
  }

  public static String percent(double part, double whole) {
    return (whole > 0 ? (long) Math.floor(100 * part / whole) : 0) + "%";
  }
}
