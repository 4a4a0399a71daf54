package quarry.runtime.sandbox.support;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Set;

/**
 * What a root task takes under one name, in any language that has names and types.
 *
 * @param kind that of its items, if it is a list
 * @param isOptional whether an empty word stands for no value
 */
public record Parameter(
    String name, Kind kind, boolean isList, boolean isOptional, boolean hasDefault) {
  private static final Set<Class<?>> TEXTS = Set.of(String.class, char.class, Character.class);
  private static final Set<Class<?>> FRACTIONS =
      Set.of(double.class, Double.class, float.class, Float.class, BigDecimal.class);
  private static final Set<Class<?>> WHOLES =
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

  /** How its words are written. */
  public enum Kind {
    TEXT,
    WHOLE,
    FRACTION,
    /** Any other, such as an enum or a boolean. */
    CHOICE
  }

  /** One of Java's. {@code type} is that of its items, if it is a list. */
  public static Parameter of(String name, Class<?> type, boolean isList) {
    Kind kind =
        TEXTS.contains(type)
            ? Kind.TEXT
            : WHOLES.contains(type)
                ? Kind.WHOLE
                : FRACTIONS.contains(type) ? Kind.FRACTION : Kind.CHOICE;
    return new Parameter(name, kind, isList, false, false);
  }
}
