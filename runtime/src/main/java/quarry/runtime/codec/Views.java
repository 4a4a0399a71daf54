package quarry.runtime.codec;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.JdkFields;

/** Finds what one of the JDK's views shows, such as the list behind a {@code subList}. */
final class Views {
  /** What the JDK's views call that. A runtime version is bound to one release of the JDK. */
  private static final Set<String> NAMES =
      Set.of("root", "this$0", "this$1", "base", "list", "a", "c", "e", "m");

  private static final ClassValue<Optional<MethodHandle>> GETTERS =
      new ClassValue<>() {
        @Override
        protected Optional<MethodHandle> computeValue(Class<?> type) {
          if (type.getClassLoader() != null || !(holdsElements(type) || isInEntry(type))) {
            return Optional.empty();
          }
          for (Field field : type.getDeclaredFields()) {
            if (NAMES.contains(field.getName())
                && mayShow(type, field.getType())
                && !Modifier.isStatic(field.getModifiers())) {
              return Optional.of(JdkFields.getter(field));
            }
          }
          return type.getSuperclass() == null ? Optional.empty() : get(type.getSuperclass());
        }
      };

  private Views() {}

  private static boolean mayShow(Class<?> view, Class<?> shown) {
    return holdsElements(shown) || (isInEntry(view) && isInEntry(shown));
  }

  /** An {@code EnumMap}'s entry leads to its map through an iterator. */
  private static boolean isInEntry(Class<?> type) {
    return Map.Entry.class.isAssignableFrom(type) || Iterator.class.isAssignableFrom(type);
  }

  private static boolean holdsElements(Class<?> type) {
    return Collection.class.isAssignableFrom(type)
        || Map.class.isAssignableFrom(type)
        || type == Object[].class;
  }

  static boolean showsAnother(Class<?> type) {
    return GETTERS.get(type).isPresent();
  }

  /** A read-only wrapper is none: it travels around what it wraps. */
  static boolean isView(Object object) {
    if (shownBy(object) == null) {
      return isLiveEntry(object);
    }
    Kind kind = Kind.of(object);
    Object bottom = bottom(object);
    return kind != null
        && kind != Kind.WRAPPER
        && (bottom instanceof Record || Watch.canChange(bottom));
  }

  /** Whether it is an entry that is part of a map, as against one that holds a key and a value. */
  static boolean isLiveEntry(Object object) {
    return object instanceof Map.Entry
        && object.getClass().getClassLoader() == null
        && !(object instanceof AbstractMap.SimpleEntry
            || object instanceof AbstractMap.SimpleImmutableEntry
            || object.getClass().getName().endsWith("KeyValueHolder"));
  }

  /** Where the chain of views ends, which is at the object itself if it is no view. */
  static Object bottom(Object object) {
    Object shown = shownBy(object);
    return shown == null ? object : bottom(shown);
  }

  /** What the object is directly a view of, if anything. */
  static @Nullable Object shownBy(Object object) {
    Object inner = inside(object);
    return object instanceof TreeSet && inner instanceof TreeMap ? null : inner;
  }

  /** The same, but a whole tree set shows the map that it keeps its elements in. */
  static @Nullable Object inside(Object object) {
    Optional<MethodHandle> getter = GETTERS.get(object.getClass());
    return getter.isEmpty() ? null : JdkFields.read(getter.get(), object);
  }
}
