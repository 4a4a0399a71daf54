package quarry.runtime.sandbox.support;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reaches the few private fields of the JDK that the runtime cannot do without. */
public final class JdkFields {
  private record Slot(Class<?> type, MethodHandle getter, MethodHandle setter) {}

  private static final MethodHandle ALLOCATOR = allocator();

  private static final ClassValue<List<Slot>> SLOTS =
      new ClassValue<>() {
        @Override
        protected List<Slot> computeValue(Class<?> type) {
          List<Slot> slots = new ArrayList<>();
          for (Class<?> c = type; c != null; c = c.getSuperclass()) {
            for (Field field : c.getDeclaredFields()) {
              if (c.getClassLoader() == null && !Modifier.isStatic(field.getModifiers())) {
                slots.add(new Slot(field.getType(), getter(field), setter(field)));
              }
            }
          }
          return slots;
        }
      };

  private JdkFields() {}

  /** An object of another class that shares the fields which the two inherit from the JDK. */
  static Object copyAs(Class<?> type, Object original) {
    Object copy = allocate(type);
    for (Slot slot : SLOTS.get(type)) {
      write(slot.setter(), copy, read(slot.getter(), original));
    }
    return copy;
  }

  /** An object for which no constructor has run. */
  static Object allocate(Class<?> type) {
    try {
      return (Object) ALLOCATOR.invokeExact(type);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new InternalError("a blank object cannot be made", e);
    }
  }

  /** What the fields that the JDK declares for this class refer to. */
  static List<Object> referencesOf(Class<?> type, Object object) {
    return SLOTS.get(type).stream()
        .filter(slot -> !slot.type().isPrimitive())
        .map(slot -> read(slot.getter(), object))
        .toList();
  }

  public static MethodHandle setter(Class<?> owner, String name) {
    return setter(find(owner, name));
  }

  public static void write(MethodHandle setter, Object object, @Nullable Object value) {
    try {
      setter.invokeExact(object, value);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new InternalError("a field of the JDK's cannot be written", e);
    }
  }

  /** From an object and a boxed value to nothing. */
  private static MethodHandle setter(Field field) {
    try {
      return jdksLookup()
          .unreflectSetter(field)
          .asType(methodType(void.class, Object.class, Object.class));
    } catch (ReflectiveOperationException e) {
      throw new InternalError("this JVM's " + field + " cannot be set", e);
    }
  }

  private static MethodHandle allocator() {
    try {
      return MethodHandles.lookup()
          .bind(unsafe(), "allocateInstance", methodType(Object.class, Class.class));
    } catch (ReflectiveOperationException e) {
      throw new InternalError("this JVM cannot make a blank object", e);
    }
  }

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

  /** Like a getter, but calls this class's method, whatever overrides it. */
  static MethodHandle ownIntMethod(Class<?> owner, String name) {
    try {
      return jdksLookup()
          .findSpecial(owner, name, methodType(int.class), owner)
          .asType(methodType(Object.class, Object.class));
    } catch (ReflectiveOperationException e) {
      throw new InternalError("this JVM's " + owner.getName() + " has no method " + name, e);
    }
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

  /** Getters for what one of the JDK's lambdas captures, in order. Such a field has no offset. */
  public static List<MethodHandle> capturesOf(Class<?> lambda) {
    List<MethodHandle> getters = new ArrayList<>();
    Class<?>[] types = lambda.getDeclaredConstructors()[0].getParameterTypes();
    try {
      for (int i = 0; i < types.length; i++) {
        getters.add(
            jdksLookup()
                .findGetter(lambda, "arg$" + (i + 1), types[i])
                .asType(methodType(Object.class, Object.class)));
      }
    } catch (ReflectiveOperationException e) {
      throw new InternalError("this JVM's lambdas cannot be read", e);
    }
    return getters;
  }

  /** From an {@code Object[]} of what it captures to a new lambda of that class. */
  public static MethodHandle makerOf(Class<?> lambda) {
    Constructor<?> constructor = lambda.getDeclaredConstructors()[0];
    try {
      return jdksLookup()
          .unreflectConstructor(constructor)
          .asSpreader(Object[].class, constructor.getParameterCount())
          .asType(methodType(Object.class, Object[].class));
    } catch (ReflectiveOperationException e) {
      throw new InternalError("this JVM's lambdas cannot be made", e);
    }
  }

  private static MethodHandles.Lookup jdksLookup() throws ReflectiveOperationException {
    Object unsafe = unsafe();
    Class<?> holder = unsafe.getClass();
    Field field = find(MethodHandles.Lookup.class, "IMPL_LOOKUP");
    Object base = holder.getMethod("staticFieldBase", Field.class).invoke(unsafe, field);
    Object offset = holder.getMethod("staticFieldOffset", Field.class).invoke(unsafe, field);
    return (MethodHandles.Lookup)
        holder.getMethod("getObject", Object.class, long.class).invoke(unsafe, base, offset);
  }

  private static Object unsafe() throws ReflectiveOperationException {
    Field instance = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
    instance.setAccessible(true);
    return instance.get(null);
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
      Object unsafe = unsafe();
      Object offset =
          unsafe.getClass().getMethod("objectFieldOffset", Field.class).invoke(unsafe, field);
      return MethodHandles.insertArguments(
          MethodHandles.lookup().bind(unsafe, method, type), 1, offset);
    } catch (ReflectiveOperationException e) {
      throw new InternalError("this JVM needs --sun-misc-unsafe-memory-access=allow", e);
    }
  }
}
