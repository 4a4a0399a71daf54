package quarry.runtime.sandbox.support;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and writes the fields of a job's objects and classes, by reflection. */
public final class JobFields {
  private static final ClassValue<List<Field>> INSTANCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          for (Class<?> c = type; JobClassLoader.defined(c); c = c.getSuperclass()) {
            fields.addAll(declaredFields(c));
          }
          return fields.stream().filter(f -> !Modifier.isStatic(f.getModifiers())).toList();
        }
      };

  private JobFields() {}

  /** Without those that the sandbox adds. Sorted, because the JVM promises no order. */
  static List<Field> declaredFields(Class<?> type) {
    Field[] fields = type.getDeclaredFields();
    Field.setAccessible(fields, true);
    return Arrays.stream(fields)
        .filter(field -> !field.getName().contains(AddedNames.RESERVED))
        .sorted(Comparator.comparing(Field::toString))
        .toList();
  }

  /** In the order of {@link #fieldValues}. */
  public static List<String> fieldNames(Class<?> type) {
    return INSTANCE_FIELDS.get(type).stream().map(Field::getName).toList();
  }

  /** Whether it is a plain class, all of whose state is in the job's fields. */
  public static boolean canMake(Class<?> type) {
    return JobObject.class.isAssignableFrom(type);
  }

  /**
   * An object of such a class, made without its author's code.
   *
   * @throws IllegalArgumentException if it is no such class
   */
  public static JobInstance blank(Class<?> type) {
    if (!canMake(type) || Modifier.isAbstract(type.getModifiers())) {
      throw new IllegalArgumentException(type.getName() + " cannot be made from its fields");
    }
    return (JobInstance) JdkFields.allocate(type);
  }

  /** Throws {@link IllegalArgumentException} if the values do not fit the fields. */
  public static void fill(Object blank, List<@Nullable Object> values) {
    List<Field> fields = INSTANCE_FIELDS.get(blank.getClass());
    try {
      for (int i = 0; i < fields.size(); i++) {
        fields.get(i).set(blank, values.get(i));
      }
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot fill " + blank.getClass(), e);
    }
  }

  public static List<@Nullable Object> fieldValues(Object object) {
    List<@Nullable Object> values = new ArrayList<>();
    INSTANCE_FIELDS.get(object.getClass()).forEach(field -> values.add(read(field, object)));
    return values;
  }

  static @Nullable Object read(Field field, @Nullable Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }
}
