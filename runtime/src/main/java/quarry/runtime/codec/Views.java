package quarry.runtime.codec;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.JdkFields;

/** Finds what one of the JDK's views shows, such as the list behind a {@code subList}. */
final class Views {
  /** What the JDK's views call that. A runtime version is bound to one release of the JDK. */
  private static final Set<String> NAMES = Set.of("root", "this$0", "base", "list", "a", "c", "m");

  private static final ClassValue<Optional<MethodHandle>> GETTERS =
      new ClassValue<>() {
        @Override
        protected Optional<MethodHandle> computeValue(Class<?> type) {
          if (type.getClassLoader() != null || !holdsElements(type)) {
            return Optional.empty();
          }
          for (Field field : type.getDeclaredFields()) {
            if (NAMES.contains(field.getName())
                && holdsElements(field.getType())
                && !Modifier.isStatic(field.getModifiers())) {
              return Optional.of(JdkFields.getter(field));
            }
          }
          return type.getSuperclass() == null ? Optional.empty() : get(type.getSuperclass());
        }
      };

  private Views() {}

  private static boolean holdsElements(Class<?> type) {
    return Collection.class.isAssignableFrom(type)
        || Map.class.isAssignableFrom(type)
        || type == Object[].class;
  }

  /** The collection or array at the bottom, which is the object itself if it is no view. */
  static Object original(Object object) {
    Object shown = shownBy(object);
    return shown == null ? object : original(shown);
  }

  /** What the object is directly a view of, if anything. */
  static @Nullable Object shownBy(Object object) {
    Optional<MethodHandle> getter = GETTERS.get(object.getClass());
    return getter.isEmpty() ? null : JdkFields.read(getter.get(), object);
  }
}
