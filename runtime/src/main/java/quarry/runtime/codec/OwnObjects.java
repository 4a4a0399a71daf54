package quarry.runtime.codec;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.JobFields;

/** Takes apart a comparator or collection of a job's own class: the class, then its fields. */
final class OwnObjects {
  private OwnObjects() {}

  /** Whether the declared types of its fields let it go whole. A transient one may hold a cycle. */
  static boolean fieldsTravel(Class<?> type) {
    return Stream.<Class<?>>iterate(type, it -> it.getClassLoader() != null, Class::getSuperclass)
        .flatMap(it -> Arrays.stream(it.getDeclaredFields()))
        .filter(field -> !Modifier.isStatic(field.getModifiers()))
        .allMatch(OwnObjects::travels);
  }

  private static boolean travels(Field field) {
    Class<?> type = field.getType();
    while (type.isArray()) {
      type = type.getComponentType();
    }
    return !Modifier.isTransient(field.getModifiers())
        && (type.isPrimitive()
            || type.isInterface()
            || type.isRecord()
            || type.isEnum()
            || (type.getClassLoader() == null && Codec.isLibrary(type)));
  }

  /** An empty array stands for its element class. */
  static List<@Nullable Object> parts(Object own) {
    List<@Nullable Object> parts = new ArrayList<>(JobFields.fieldValues(own));
    parts.addFirst(Array.newInstance(own.getClass(), 0));
    return parts;
  }

  static Object build(List<@Nullable Object> parts) {
    Object[] token = (Object[]) Objects.requireNonNull(parts.getFirst());
    return JobFields.objectOf(token.getClass().getComponentType(), parts.subList(1, parts.size()));
  }
}
