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
import java.util.List;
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

  /**
   * Code may well compare these with {@code ==}. The parsers give the other constants by
   * themselves.
   */
  private static final List<Object> SENTINELS =
      List.of(
          Instant.MIN,
          Instant.MAX,
          LocalDate.MIN,
          LocalDate.MAX,
          LocalDate.EPOCH,
          LocalTime.MAX,
          LocalDateTime.MIN,
          LocalDateTime.MAX,
          OffsetDateTime.MIN,
          OffsetDateTime.MAX);

  private Times() {}

  static boolean includes(Class<?> type) {
    return PARSERS.containsKey(type);
  }

  static Object parse(Class<?> type, String text) {
    Object time = Objects.requireNonNull(PARSERS.get(type)).apply(text);
    return SENTINELS.contains(time) ? SENTINELS.get(SENTINELS.indexOf(time)) : time;
  }
}
