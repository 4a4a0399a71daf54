package quarry.runtime.codec;

import java.lang.invoke.MethodHandle;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.JdkFields;
import quarry.runtime.sandbox.support.JobFields;
import quarry.runtime.sandbox.support.JobInstance;

/**
 * Takes apart the objects of a job's classes that are no records or enums, and fills blank ones.
 * Each instance serves one encoding, to whose objects it gives hash codes.
 */
final class PlainObjects {
  /** The one field of the JDK's that such an object can have. */
  static final MethodHandle MOD_COUNT = JdkFields.getter(AbstractList.class, "modCount");

  private static final MethodHandle SET_MOD_COUNT =
      JdkFields.setter(AbstractList.class, "modCount");

  /**
   * What the codec keeps about one class.
   *
   * @param descriptor is "class;field;field"
   */
  record Layout(List<String> names, String descriptor, boolean hasOwnHashCode) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          List<String> names = new ArrayList<>(JobFields.fieldNames(type));
          if (AbstractList.class.isAssignableFrom(type)) {
            names.add("modCount");
          }
          StringBuilder descriptor = new StringBuilder(type.getName());
          names.forEach(name -> descriptor.append(';').append(name));
          return new Layout(
              List.copyOf(names),
              descriptor.toString(),
              Arrays.stream(type.getMethods())
                  .anyMatch(it -> it.toString().endsWith(".hashCode()") && !it.isSynthetic()));
        }
      };

  /** How many objects were given a hash code, by the hash of their contents. */
  private final Map<Integer, Integer> alike = new HashMap<>();

  static Layout layoutOf(Class<?> type) {
    return LAYOUTS.get(type);
  }

  /** In the order of {@link Layout#names}. */
  static List<@Nullable Object> fieldsOf(Object object) {
    List<@Nullable Object> fields = JobFields.fieldValues(object);
    if (object instanceof AbstractList) {
      fields.add(JdkFields.read(MOD_COUNT, object));
    }
    return fields;
  }

  /** Throws one of the JDK's exceptions if the fields are of other types. */
  static void fill(Object blank, List<@Nullable Object> fields) {
    JobFields.fill(blank, fields);
    if (blank instanceof AbstractList) {
      JdkFields.write(SET_MOD_COUNT, blank, (int) Objects.requireNonNull(fields.getLast()));
    }
  }

  /**
   * The object's identity hash code, which all its copies must have. One that has none yet gets it
   * from its contents. So the values of many tasks seldom collide, and two shared tasks that are
   * made alike have the same bytes.
   */
  int hashCodeOf(JobInstance object) {
    int word = object.quarry$word();
    if (word == 0) {
      int contents = layoutOf(object.getClass()).hasOwnHashCode ? 0 : shallowHash(object);
      int rank = contents == 0 ? 0 : alike.merge(contents, 1, Integer::sum);
      word = ((contents * 0x85EBCA6B + rank) * 0x9E3779B9) >>> 1 | 1;
      object.quarry$word(word);
    }
    return word & ~JobInstance.MAY_BE_FROZEN;
  }

  /** Never 0. It runs none of the job's code. */
  private static int shallowHash(Object object) {
    List<@Nullable Object> fields = fieldsOf(object);
    fields.removeIf(it ->
        it == null
            || !(Traits.boxBytes(it) > 0 || it instanceof String || Traits.isPrimitiveArray(it)));
    fields.add(object.getClass().getName());
    return Arrays.deepHashCode(fields.toArray()) << 1 | 1;
  }
}
