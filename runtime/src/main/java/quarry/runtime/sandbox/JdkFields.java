package quarry.runtime.sandbox;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;

/** Reaches the few private fields of the JDK that the runtime cannot do without. */
public final class JdkFields {
  private JdkFields() {}

  /** From {@code Object} to {@code Object}. It boxes a primitive. */
  public static MethodHandle getter(Field field) {
    Class<?> type = field.getType().isPrimitive() ? field.getType() : Object.class;
    String name = type.getSimpleName();
    String method = "get" + Character.toUpperCase(name.charAt(0)) + name.substring(1);
    return access(field, method, methodType(type, Object.class, long.class))
        .asType(methodType(Object.class, Object.class));
  }

  public static MethodHandle getter(Class<?> owner, String name) {
    return getter(find(owner, name));
  }

  public static Object read(MethodHandle getter, Object object) {
    try {
      return (Object) getter.invokeExact(object);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new InternalError("a field of the JDK's cannot be read", e);
    }
  }

  static MethodHandle intSetter(Class<?> owner, String name) {
    return access(
        find(owner, name), "putInt", methodType(void.class, Object.class, long.class, int.class));
  }

  private static Field find(Class<?> owner, String name) {
    try {
      return owner.getDeclaredField(name);
    } catch (NoSuchFieldException e) {
      throw new InternalError("this JVM's " + owner.getName() + " has no field " + name, e);
    }
  }

  private static MethodHandle access(Field field, String method, MethodType type) {
    try {
      Class<?> holder = Class.forName("sun.misc.Unsafe");
      Field instance = holder.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      Object unsafe = instance.get(null);
      Object offset = holder.getMethod("objectFieldOffset", Field.class).invoke(unsafe, field);
      return MethodHandles.insertArguments(
          MethodHandles.lookup().bind(unsafe, method, type), 1, offset);
    } catch (ReflectiveOperationException e) {
      throw new InternalError("this JVM needs --sun-misc-unsafe-memory-access=allow", e);
    }
  }
}
