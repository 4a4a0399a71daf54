package quarry.cli.job;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Set;

/** What a job takes from a column of a sweep's table. */
enum Column {
  UNREAD,
  /** An argument of a WebAssembly job, whose type nobody knows. */
  ARGUMENT,
  /** A string or a character, or a list of anything but fractions. */
  TEXT,
  /** An enum or a boolean. */
  CHOICE,
  WHOLE,
  FRACTION,
  FRACTIONS;

  private static final Set<Class<?>> FRACTION_TYPES =
      Set.of(double.class, Double.class, float.class, Float.class, BigDecimal.class);
  private static final Set<Class<?>> WHOLE_TYPES =
      Set.of(
          long.class,
          Long.class,
          int.class,
          Integer.class,
          short.class,
          Short.class,
          byte.class,
          Byte.class,
          BigInteger.class);

  static Column of(Class<?> type) {
    if (type.isArray()) {
      return FRACTION_TYPES.contains(type.getComponentType()) ? FRACTIONS : TEXT;
    } else if (type.isEnum() || type == boolean.class || type == Boolean.class) {
      return CHOICE;
    }
    return FRACTION_TYPES.contains(type) ? FRACTION : WHOLE_TYPES.contains(type) ? WHOLE : TEXT;
  }

  boolean isNumber() {
    return this == WHOLE || this == FRACTION;
  }

  boolean mayBeBlank() {
    return this == UNREAD || this == TEXT || this == FRACTIONS;
  }
}
