package quarry.runtime.codec;

import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.JobRecord;
import quarry.runtime.sandbox.support.Shape;

/**
 * Compares a decoded value with a generic type. The JVM erases type arguments, so without this a
 * liar could pass a list of integers for a list of longs to a check that only compares their text.
 */
public final class Conformance {
  private static final Declared ANYTHING = new Declared(Object.class, Map.of());

  /** A type, and what the type variables in it stand for. */
  private record Declared(Type type, Map<TypeVariable<?>, Declared> variables) {
    Declared with(Type other) {
      return new Declared(other, variables);
    }

    /** The scope inside the class that this parameterized type names. */
    Map<TypeVariable<?>, Declared> arguments() {
      Map<TypeVariable<?>, Declared> arguments = new HashMap<>();
      if (type instanceof ParameterizedType generic) {
        TypeVariable<?>[] names = raw().getTypeParameters();
        for (int i = 0; i < names.length; i++) {
          arguments.put(names[i], with(generic.getActualTypeArguments()[i]));
        }
      }
      return arguments;
    }

    Declared argument(int index) {
      return type instanceof ParameterizedType generic
          ? with(generic.getActualTypeArguments()[index])
          : ANYTHING;
    }

    Class<?> raw() {
      return (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
    }
  }

  private Conformance() {}

  /** Whether the value has the type that {@code owner} gives as an argument of {@code generic}. */
  public static boolean fits(@Nullable Object value, Class<?> owner, Class<?> generic, int index) {
    return fits(value, supertype(new Declared(owner, Map.of()), generic).argument(index));
  }

  /** The first such argument, which may be a variable. */
  static Type valueType(Class<?> owner, Class<?> generic) {
    return supertype(new Declared(owner, Map.of()), generic).argument(0).type;
  }

  private static Declared supertype(Declared subtype, Class<?> wanted) {
    Class<?> raw = subtype.raw();
    if (raw == wanted) {
      return subtype;
    }
    for (Type parent : raw.getGenericInterfaces()) {
      Declared declared = new Declared(parent, subtype.arguments());
      if (wanted.isAssignableFrom(declared.raw())) {
        return supertype(declared, wanted);
      }
    }
    return ANYTHING;
  }

  private static boolean fits(@Nullable Object value, Declared declared) {
    if (value == null) {
      return true;
    }
    return switch (declared.type) {
      case TypeVariable<?> name -> fits(value, declared.variables.getOrDefault(name, ANYTHING));
      case WildcardType wildcard -> fits(value, declared.with(wildcard.getUpperBounds()[0]));
      case GenericArrayType array ->
          value instanceof Object[] elements
              && allFit(Arrays.asList(elements), declared.with(array.getGenericComponentType()));
      default ->
          declared.raw().isPrimitive()
              || (declared.raw().isInstance(value) && partsFit(value, declared));
    };
  }

  private static boolean partsFit(Object value, Declared declared) {
    return switch (value) {
      case JobRecord record -> {
        Shape shape = Shape.of(record.getClass());
        @Nullable Object[] fields = shape.read(record);
        Map<TypeVariable<?>, Declared> scope = declared.arguments();
        boolean fits = true;
        for (int i = 0; i < fields.length && fits; i++) {
          fits = fits(fields[i], new Declared(shape.components().get(i).getGenericType(), scope));
        }
        yield fits;
      }
      case Object[] elements ->
          (!declared.raw().isArray() || declared.raw() == value.getClass())
              && allFit(Arrays.asList(elements), ANYTHING);
      case Collection<?> elements -> allFit(elements, declared.argument(0));
      case Map<?, ?> map ->
          allFit(map.keySet(), declared.argument(0)) && allFit(map.values(), declared.argument(1));
      case Optional<?> optional -> fits(optional.orElse(null), declared.argument(0));
      default -> true;
    };
  }

  private static boolean allFit(Collection<?> elements, Declared declared) {
    for (Object element : elements) {
      if (!fits(element, declared)) {
        return false;
      }
    }
    return true;
  }
}
