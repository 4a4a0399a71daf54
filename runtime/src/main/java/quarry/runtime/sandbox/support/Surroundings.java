package quarry.runtime.sandbox.support;

import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.Scanner;
import org.jspecify.annotations.Nullable;

/** The system properties and the still clock, which are the same for every task everywhere. */
public final class Surroundings {
  private static final Instant NOW = Instant.parse("2000-01-01T00:00:00Z");
  private static final Map<String, String> PROPERTIES =
      Map.of(
          "line.separator", "\n",
          "file.separator", "/",
          "path.separator", ":",
          "file.encoding", "UTF-8",
          "java.version", "25",
          "java.specification.version", "25",
          "java.vendor", "Quarry",
          "java.vm.name", "Quarry",
          "os.name", "Quarry",
          "os.arch", "quarry64");

  private Surroundings() {}

  public static @Nullable String getProperty(String name) {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("key can't be empty");
    }
    return PROPERTIES.get(name);
  }

  public static String getProperty(String name, String absent) {
    String value = getProperty(name);
    return value == null ? absent : value;
  }

  public static boolean getBoolean(String unused) {
    return false;
  }

  public static Integer getInteger(String name, int absent) {
    return getLong(name, absent).intValue();
  }

  public static Long getLong(@Nullable String name, long absent) {
    String value = name == null ? "" : PROPERTIES.getOrDefault(name, "");
    return value.matches("\\d+") ? Long.parseLong(value) : absent;
  }

  /** For rewritten code: follows a constructor that took the machine's locale. */
  public static void useRootLocale(Object made) {
    if (made instanceof Scanner scanner) {
      Regexes.meter(scanner.useLocale(Locale.ROOT));
    } else {
      ((DecimalFormat) made).setDecimalFormatSymbols(new DecimalFormatSymbols(Locale.ROOT));
    }
  }

  public static Instant now() {
    return NOW;
  }

  public static long currentTimeMillis() {
    return NOW.toEpochMilli();
  }

  public static long nanoTime() {
    return NOW.toEpochMilli() * 1_000_000;
  }
}
