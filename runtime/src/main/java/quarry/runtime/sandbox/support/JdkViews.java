package quarry.runtime.sandbox.support;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads what one of the JDK's views, iterators or entries directly shows. */
public final class JdkViews {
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

  private JdkViews() {}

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

  public static boolean showsAnother(Class<?> type) {
    return GETTERS.get(type).isPresent();
  }

  /** Null if it shows nothing. A whole tree set shows the map that it keeps its elements in. */
  public static @Nullable Object inside(Object object) {
    Optional<MethodHandle> getter = GETTERS.get(object.getClass());
    return getter.isEmpty() ? null : JdkFields.read(getter.get(), object);
  }
}
