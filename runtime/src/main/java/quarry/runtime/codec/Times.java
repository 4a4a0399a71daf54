package quarry.runtime.codec;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** The values of {@code java.time}, which travel as their ISO 8601 text. */
final class Times {
  private static final Map<Class<?>, Function<String, Object>> PARSERS =
      Map.of(
          Duration.class, Duration::parse,
          Instant.class, Instant::parse,
          LocalDate.class, LocalDate::parse,
          LocalDateTime.class, LocalDateTime::parse,
          LocalTime.class, LocalTime::parse,
          OffsetDateTime.class, OffsetDateTime::parse,
          Period.class, Period::parse,
          Year.class, text -> Year.of(Integer.parseInt(text)),
          // Its parser wants a sign before a long year, which its text lacks.
          YearMonth.class, text -> YearMonth.parse(text.indexOf('-') > 4 ? "+" + text : text),
          ZoneOffset.class, ZoneOffset::of);

  private Times() {}

  static boolean includes(Class<?> type) {
    return PARSERS.containsKey(type);
  }

  static Object parse(Class<?> type, String text) {
    return Objects.requireNonNull(PARSERS.get(type)).apply(text);
  }
}
