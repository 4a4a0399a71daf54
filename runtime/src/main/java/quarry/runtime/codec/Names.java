package quarry.runtime.codec;

import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.JobInstance;
import quarry.runtime.sandbox.support.JobRecord;
import quarry.runtime.sandbox.support.Shape;

/** Short text for tasks and values. It runs no job code, and is the same on every peer. */
public final class Names {
  private static final int MAX_CHARS = 120;
  private static final int MAX_NUMBER_BITS = 400;

  private Names() {}

  /** Like a record's own {@code toString}, without the contents of arrays and collections. */
  public static String of(@Nullable Object value) {
    StringBuilder text = new StringBuilder();
    append(value, text);
    return Titles.clip(text.toString(), MAX_CHARS);
  }

  /** Where a part of a value is, in brackets and after a space; or nothing, outside any record. */
  static String ofComponent(@Nullable JobType type, int component) {
    if (type == null) {
      return "";
    } else if (component < 0) {
      return " (among the values that the continuation at " + type.line + " waits for)";
    }
    return Shape.isLambda(type.type)
        ? " (captured by the lambda at " + type.line + ")"
        : " (in %s.%s at %s)"
            .formatted(ofClass(type.type), type.components.get(component).getName(), type.line);
  }

  /** Where the record stands, in the same form. */
  static String ofPlace(@Nullable JobType type) {
    return type == null ? "" : " (at " + type.line + ")";
  }

  static String ofClass(Class<?> type) {
    String name = type.getName();
    if (Shape.isLambda(type)) {
      return "a lambda of " + name.substring(0, Math.max(0, name.indexOf("$$Lambda")));
    }
    return name.substring(Math.max(name.lastIndexOf('.'), name.lastIndexOf('$')) + 1);
  }

  private static void append(@Nullable Object value, StringBuilder text) {
    if (text.length() > MAX_CHARS) {
      return;
    }
    switch (value) {
      case null -> text.append("null");
      case JobRecord record -> appendRecord(record, text);
      case Enum<?> constant -> text.append(constant.name());
      case String string -> text.append(string, 0, Math.min(string.length(), MAX_CHARS + 1));
      case Optional<?> optional -> append(optional.orElse(null), text);
      default -> text.append(ofOther(value));
    }
  }

  private static void appendRecord(JobRecord record, StringBuilder text) {
    text.append(ofClass(record.getClass()));
    if (Shape.isLambda(record.getClass())) {
      return;
    }
    Shape shape = Shape.of(record.getClass());
    @Nullable Object[] fields = shape.read(record);
    text.append('[');
    for (int i = 0; i < fields.length && text.length() <= MAX_CHARS; i++) {
      text.append(i == 0 ? "" : ", ").append(shape.components().get(i).getName()).append('=');
      append(fields[i], text);
    }
    text.append(']');
  }

  private static String ofOther(Object value) {
    Class<?> type = value.getClass();
    if (type.isArray()) {
      return "[" + Array.getLength(value) + " elements]";
    }
    if (value instanceof JobInstance) {
      return ofClass(type) + "[...]";
    }
    boolean small =
        Traits.boxBytes(value) > 0
            || (type == BigInteger.class && ((BigInteger) value).bitLength() < MAX_NUMBER_BITS)
            || (type == BigDecimal.class
                && ((BigDecimal) value).unscaledValue().bitLength() < MAX_NUMBER_BITS);
    return small ? value.toString() : value instanceof List ? "[...]" : "...";
  }
}
