package quarry.runtime.sandbox.support;

import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The classes outside a job that it may name: those of {@code java.base}, and the job API. */
public final class Platform {
  /** The package whose classes a job gets in place of these, by their simple names. */
  public static final String STAND_INS = "quarry/jdk/";

  public static final List<String> STOOD_IN_FOR =
      List.of(
          """
          java.lang.ThreadLocal java.lang.Runtime java.lang.ref.Reference java.lang.ref.SoftReference
          java.lang.ref.WeakReference java.io.PrintWriter java.util.IdentityHashMap java.util.WeakHashMap
          java.util.Timer java.util.TimerTask java.util.logging.Level java.util.logging.Logger
          java.util.concurrent.ConcurrentHashMap java.util.concurrent.ExecutorService
          java.util.concurrent.Executors java.util.concurrent.ForkJoinPool
          java.util.concurrent.locks.Lock java.util.concurrent.locks.ReentrantLock java.lang.Thread
          java.util.concurrent.atomic.AtomicReferenceArray\
          """
              .split("\\s", -1));

  private static final String API_PACKAGE = "quarry.api";
  private static final String FOREIGN_CODE = ForeignCode.class.getName().replace('.', '/');

  /** Public and protected methods, inherited ones too, by name. */
  private static final ClassValue<Map<String, List<Method>>> METHODS =
      new ClassValue<>() {
        @Override
        protected Map<String, List<Method>> computeValue(Class<?> type) {
          Map<String, List<Method>> byName = new HashMap<>();
          for (Class<?> supertype : selfAndSupertypes(type)) {
            for (Method method : supertype.getDeclaredMethods()) {
              int flags = method.getModifiers();
              boolean inherited =
                  supertype == type || !supertype.isInterface() || !Modifier.isStatic(flags);
              if (inherited && (Modifier.isPublic(flags) || Modifier.isProtected(flags))) {
                byName.computeIfAbsent(method.getName(), _ -> new ArrayList<>()).add(method);
              }
            }
          }
          return byName;
        }
      };

  private Platform() {}

  public static @Nullable Class<?> find(String internalName) {
    boolean inApi = internalName.startsWith("quarry/api/") || internalName.equals(FOREIGN_CODE);
    if ((!inApi && !internalName.startsWith("java/")) || internalName.contains(".")) {
      return null;
    }
    String name = internalName.replace('/', '.');
    Class<?> found = inApi ? load(name) : Class.forName(Object.class.getModule(), name);
    return found != null && (!inApi || isApi(found)) ? found : null;
  }

  public static @Nullable Class<?> load(String name) {
    try {
      return Class.forName(name, false, Platform.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      return null;
    }
  }

  /** The name that a job's author knows a class by. Both have dots. */
  public static String shownName(String name) {
    return !name.startsWith("quarry.jdk.")
        ? name
        : STOOD_IN_FOR.stream()
            .filter(it -> it.endsWith(name.substring(name.lastIndexOf('.'))))
            .findFirst()
            .orElse(name);
  }

  public static boolean isApi(Class<?> type) {
    return type.getPackageName().equals(API_PACKAGE) || type == ForeignCode.class;
  }

  /** The class, its superclasses, their interfaces, and {@code Object} last. */
  public static List<Class<?>> selfAndSupertypes(Class<?> type) {
    List<Class<?>> all = new ArrayList<>();
    for (Class<?> c = type; c != null && c != Object.class; c = c.getSuperclass()) {
      all.add(c);
    }
    for (int i = 0; i < all.size(); i++) {
      for (Class<?> implemented : all.get(i).getInterfaces()) {
        // An interface comes after all that extend it, so that the more specific rule wins.
        if (all.indexOf(implemented) >= 0 && all.indexOf(implemented) < i) {
          i--;
        }
        all.remove(implemented);
        all.add(implemented);
      }
    }
    all.add(Object.class);
    return all;
  }

  public static List<Method> methods(Class<?> type, String name) {
    return METHODS.get(type).getOrDefault(name, List.of());
  }

  public static Stream<Method> methods(Class<?> type, String name, MethodTypeDesc descriptor) {
    return methods(type, name).stream().filter(method -> typeOf(method).equals(descriptor));
  }

  public static MethodTypeDesc typeOf(Method method) {
    return MethodTypeDesc.of(
        describe(method.getReturnType()),
        Arrays.stream(method.getParameterTypes()).map(Platform::describe).toList());
  }

  public static ClassDesc describe(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }

  public static boolean isAssignable(Class<?> to, ClassDesc from) {
    Class<?> known = from.isClassOrInterface() ? find(internalName(from)) : null;
    return describe(to).equals(from)
        || (to == Object.class && !from.isPrimitive())
        || (known != null && to.isAssignableFrom(known));
  }

  public static String internalName(ClassDesc type) {
    String descriptor = type.descriptorString();
    return type.isArray() ? descriptor : descriptor.substring(1, descriptor.length() - 1);
  }
}
