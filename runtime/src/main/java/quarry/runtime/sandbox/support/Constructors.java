package quarry.runtime.sandbox.support;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The one use of reflection that jobs have: to make an object of a class that their code names. */
public final class Constructors {
  private Constructors() {}

  /** The sandbox drops constructors that seem unused, so it cannot say that a class lacks one. */
  public static Constructor<?> find(Class<?> type, Class<?> @Nullable [] parameters) {
    if (JobClassLoader.defined(type) && Modifier.isPublic(type.getModifiers())) {
      for (Constructor<?> each : type.getConstructors()) {
        if (Arrays.equals(
            each.getParameterTypes(), parameters == null ? new Class<?>[0] : parameters)) {
          return each;
        }
      }
    }
    throw Guards.forbiddenHere(
        "looks for a constructor of "
            + Texts.getName(type)
            + ". Reflection finds only the public constructors of a job's public classes that it"
            + " names as X.class: call the constructor directly");
  }

  public static Object newInstance(Constructor<?> constructor, Object[] arguments)
      throws ReflectiveOperationException {
    Initialisers.naming(constructor.getDeclaringClass());
    try {
      return constructor.newInstance(arguments);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof VirtualMachineError || e.getCause() instanceof LinkageError) {
        throw (Error) e.getCause();
      }
      Meter.current().throwIfStopped();
      throw e;
    } catch (IllegalArgumentException e) {
      // Its cause would quote the JDK's own code.
      throw e.getCause() == null ? e : new IllegalArgumentException("argument type mismatch");
    }
  }
}
