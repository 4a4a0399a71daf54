package quarry.runtime.sandbox.support;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;

/** Counts a collection for its price: at once, and without running any of the job's code. */
final class Counts {
  /** For a job's class, the {@code size} of the JDK's collection that it extends. */
  private static final ClassValue<Optional<MethodHandle>> INHERITED =
      new ClassValue<>() {
        @Override
        protected Optional<MethodHandle> computeValue(Class<?> type) {
          if (type.getClassLoader() != null) {
            return get(type.getSuperclass());
          }
          boolean holdsElements =
              Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type);
          return holdsElements && !Modifier.isAbstract(type.getModifiers())
              ? Optional.of(JdkFields.ownIntMethod(type, "size"))
              : Optional.empty();
        }
      };

  private Counts() {}

  /**
   * The size of a collection or a map. It is 0 for a range of a tree, which has to walk to know,
   * and for elements that the job's code hands out, since that code pays for them.
   */
  static int of(Object collection) {
    if (collection instanceof JobInstance) {
      return INHERITED
          .get(collection.getClass())
          .map(it -> (int) JdkFields.read(it, collection))
          .orElse(0);
    }
    for (Object shown = collection; shown != null; shown = JdkViews.inside(shown)) {
      shown = GuardedViews.unwrap(shown);
      if (shown instanceof JobInstance
          || shown instanceof JobRecord
          || FrozenCollections.isRangeOfTree(shown)) {
        return 0;
      }
    }
    return collection instanceof Map<?, ?> map ? map.size() : ((Collection<?>) collection).size();
  }
}
