package quarry.runtime.oracle;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A checked task's value as the manual describes it: a tree of new objects, with {@code ArrayList}s
 * for lists, and sets and maps in the order of their keys. Reflection cannot spare a record its
 * constructor, so one that changes its arguments misleads the oracle.
 */
@SuppressWarnings("NullAway") // A job's values may be null.
final class FreshCopy {
  private FreshCopy() {}

  static @Nullable Object of(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case String text -> String.valueOf(text.toCharArray());
      case BigInteger number -> new BigInteger(number.toByteArray());
      case BigDecimal number -> new BigDecimal(number.unscaledValue(), number.scale());
      case BitSet bits -> bits.clone();
      case Optional<?> optional -> optional.map(FreshCopy::of);
      case List<?> list -> new ArrayList<>(list.stream().map(FreshCopy::of).toList());
      case Set<?> set -> new LinkedHashSet<>(inOrder(set).stream().map(FreshCopy::of).toList());
      case Map<?, ?> map -> {
        Map<Object, Object> copy = new LinkedHashMap<>();
        inOrder(map.keySet()).forEach(key -> copy.put(of(key), of(map.get(key))));
        yield copy;
      }
      case Record record -> TaskStatics.asTask(() -> ofRecord(record));
      case Object array when array.getClass().isArray() -> {
        Object copy = Array.newInstance(array.getClass().componentType(), Array.getLength(array));
        for (int i = 0; i < Array.getLength(array); i++) {
          Array.set(copy, i, of(Array.get(array, i)));
        }
        yield copy;
      }
      default -> value;
    };
  }

  /** In their natural order, if they have one. */
  static List<?> inOrder(Collection<?> keys) {
    boolean areComparable =
        keys.stream().allMatch(Comparable.class::isInstance)
            && keys.stream().map(Object::getClass).distinct().count() == 1;
    return areComparable ? keys.stream().sorted().toList() : new ArrayList<>(keys);
  }

  /** The values of its fields, by name. */
  static Map<String, @Nullable Object> partsOf(Record record) {
    Map<String, @Nullable Object> parts = new LinkedHashMap<>();
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      try {
        Field field = record.getClass().getDeclaredField(component.getName());
        field.setAccessible(true);
        parts.put(field.getName(), field.get(record));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("a record lacks a field", e);
      }
    }
    return parts;
  }

  private static Object ofRecord(Record record) {
    Class<?>[] types =
        Arrays.stream(record.getClass().getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      Constructor<?> canonical = record.getClass().getDeclaredConstructor(types);
      canonical.setAccessible(true);
      return canonical.newInstance(partsOf(record).values().stream().map(FreshCopy::of).toArray());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the oracle cannot copy a " + record.getClass(), e);
    }
  }
}
