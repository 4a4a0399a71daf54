package quarry.runtime.sandbox.support;

import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Defines one job's rewritten classes. Beside them it shows only what rewritten code calls. */
public final class JobClassLoader extends ClassLoader implements BiPredicate<Object, Integer> {
  static final String NAME = "job";

  private static final String SUPPORT_PREFIX = JobClassLoader.class.getPackageName() + ".";

  private final Map<String, byte[]> classFiles;

  /** {@code classFiles} are by {@link Class#getName() name}. */
  public JobClassLoader(Map<String, byte[]> classFiles) {
    super(NAME, null);
    this.classFiles = classFiles;
  }

  /** Whether the class belongs to a job. An array class does not. */
  public static boolean defined(@Nullable Class<?> type) {
    return type != null && type.getClassLoader() instanceof JobClassLoader && !type.isArray();
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    Class<?> found = findLoadedClass(name);
    byte[] bytes = found == null ? classFiles.remove(name) : null;
    if (bytes != null) {
      bytes = Buckets.safeForTrees(bytes);
      found = defineClass(name, bytes, 0, bytes.length);
    } else if (found == null && name.startsWith(Freezable.class.getName())) {
      found = CollectionClasses.freezableNamed(name).orElseGet(() -> Platform.load(name));
    } else if (found == null) {
      found =
          name.startsWith(SUPPORT_PREFIX)
              ? Platform.load(name)
              : Platform.find(name.replace('.', '/'));
    }
    if (found == null) {
      throw new ClassNotFoundException(name);
    }
    return found;
  }

  /**
   * For {@link Buckets}: whether this key of the job's, with this hash in its table, may be in a
   * tree.
   */
  @Override
  public boolean test(Object key, Integer spreadHash) {
    return ValueKeys.include(key, spreadHash ^ (spreadHash >>> 16));
  }
}
