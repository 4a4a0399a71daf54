package quarry.runtime.codec;

import java.lang.reflect.GenericSignatureFormatError;
import java.lang.reflect.MalformedParameterizedTypeException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import quarry.api.SharedTask;

/** Tells from a shared task's declared types whether it needs a {@link Loan}. */
final class ValueTypes {
  private static final Set<Class<?>> BOXES =
      Set.of(
          Void.class,
          Boolean.class,
          Byte.class,
          Short.class,
          Character.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class);

  private final boolean comparesObjects;
  private final Set<Type> seen = new HashSet<>();

  /** The classes whose objects the job could tell from copies. {@code Object} stands for any. */
  private final Set<Class<?>> held = new HashSet<>();

  private ValueTypes(Type type, boolean comparesObjects) {
    this.comparesObjects = comparesObjects;
    add(type);
  }

  /** The classes of the task's objects that are not as good as copies. */
  static Set<Class<?>> heldBy(Class<?> task, boolean comparesObjects) {
    return new ValueTypes(task, comparesObjects).held;
  }

  /** Whether the task's value may hold one of the task's objects that is not as good as a copy. */
  static boolean mayGiveBack(Class<?> task, boolean comparesObjects) {
    try {
      Set<Class<?>> given = heldBy(task, comparesObjects);
      Set<Class<?>> gives =
          new ValueTypes(Conformance.valueType(task, SharedTask.class), comparesObjects).held;
      return given.stream()
          .anyMatch(one ->
              gives.stream()
                  .anyMatch(other -> one.isAssignableFrom(other) || other.isAssignableFrom(one)));
    } catch (TypeNotPresentException
        | MalformedParameterizedTypeException
        | GenericSignatureFormatError saysNothing) {
      return true;
    }
  }

  private void add(Type type) {
    Type raw = type instanceof ParameterizedType generic ? generic.getRawType() : type;
    if (!(raw instanceof Class<?> known)) {
      held.add(Object.class);
    } else if (seen.add(type)
        && !known.isPrimitive()
        && !known.isEnum()
        && !BOXES.contains(known)) {
      add(known, type);
    }
  }

  private void add(Class<?> known, Type type) {
    if (known.isArray()) {
      held.add(known);
      add(known.componentType());
    } else if (known.isRecord()) {
      if (comparesObjects || known.isSynthetic()) {
        held.add(known);
      }
      for (RecordComponent component : known.getRecordComponents()) {
        add(component.getGenericType());
      }
    } else if (known == Optional.class && type instanceof ParameterizedType optional) {
      if (comparesObjects) {
        held.add(known);
      }
      add(optional.getActualTypeArguments()[0]);
    } else if (known != String.class && known != BigInteger.class && known != BigDecimal.class) {
      held.add(Object.class);
    } else if (comparesObjects) {
      held.add(known);
    }
  }
}
