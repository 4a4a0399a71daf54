package quarry.runtime.sandbox;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.stream.Collector;

/**
 * Gives enum constants the hash code of their names. {@code Enum.hashCode} is final, and the JDK's
 * lists and tables call it themselves, so the value goes into the field where it keeps its answer.
 */
public final class EnumHashes {
  private static final MethodHandle SET_HASH = setter();

  private EnumHashes() {}

  /** For rewritten code: follows the call to {@code Enum}'s constructor. */
  public static void settle(Enum<?> constant) {
    // Zero stands for no answer yet.
    int hash = String.valueOf(constant.name()).hashCode();
    try {
      SET_HASH.invokeExact((Object) constant, hash == 0 ? 1 : hash);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new InternalError("this JVM needs --sun-misc-unsafe-memory-access=allow", e);
    }
  }

  /** The constants that jobs can name outside their own classes. */
  static void settleJdks() {
    Arrays.stream(RoundingMode.values()).forEach(EnumHashes::settle);
    Arrays.stream(Collector.Characteristics.values()).forEach(EnumHashes::settle);
  }

  private static MethodHandle setter() {
    try {
      Class<?> type = Class.forName("sun.misc.Unsafe");
      Field instance = type.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      Object unsafe = instance.get(null);
      Object offset =
          type.getMethod("objectFieldOffset", Field.class)
              .invoke(unsafe, Enum.class.getDeclaredField("hash"));
      MethodHandle putInt =
          MethodHandles.lookup()
              .bind(unsafe, "putInt", methodType(void.class, Object.class, long.class, int.class));
      return MethodHandles.insertArguments(putInt, 1, offset);
    } catch (ReflectiveOperationException e) {
      throw new InternalError("this JVM cannot give enums repeatable hash codes", e);
    }
  }
}
