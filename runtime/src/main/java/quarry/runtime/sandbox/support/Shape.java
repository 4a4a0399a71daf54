package quarry.runtime.sandbox.support;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes a job's record apart and builds it again without running any of the job's code. A lambda or
 * method reference of a job is a record too, whose components are what it captured.
 */
public final class Shape {
  private static final ClassValue<Shape> SHAPES =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          return new Shape(type);
        }
      };

  private final List<RecordComponent> components;
  private final MethodHandle builder;

  private Shape(Class<?> type) {
    components = List.of(type.getRecordComponents());
    try {
      builder =
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .findConstructor(type, MethodType.methodType(void.class, Object[].class, Shape.class))
              .asType(MethodType.methodType(Object.class, Object[].class, Shape.class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type.getName() + " is not a record of a job", e);
    }
  }

  /** The shape of a record class that a {@code JobCode} loaded. */
  public static Shape of(Class<?> type) {
    return SHAPES.get(type);
  }

  /** Whether the class stands for a lambda or a method reference. */
  public static boolean isLambda(Class<?> type) {
    return type.isSynthetic() && type.isRecord();
  }

  public List<RecordComponent> components() {
    return components;
  }

  /** The record's fields in component order, with primitives boxed. */
  public @Nullable Object[] read(Object record) {
    return ((JobRecord) record).quarry$fields();
  }

  /**
   * A record with these fields.
   *
   * @throws IllegalArgumentException if they do not fit the components
   */
  public Object build(@Nullable Object[] fields) {
    if (fields.length != components.size()) {
      throw new IllegalArgumentException("expected the fields " + components);
    }
    try {
      return (Object) builder.invokeExact(fields, this);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalArgumentException("expected the fields " + components, e);
    }
  }
}
