package quarry.runtime.sandbox.support;

import java.lang.invoke.MethodHandle;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collector;

/**
 * Gives enum constants the hash code of their names. {@code Enum.hashCode} is final, and the JDK's
 * lists and tables call it themselves, so the value goes into the field where it keeps its answer.
 */
public final class EnumHashes {
  private static final MethodHandle SET_HASH = JdkFields.intSetter(Enum.class, "hash");
  private static final List<Class<? extends Enum<?>>> NAMED =
      List.of(RoundingMode.class, Collector.Characteristics.class);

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
      throw new InternalError("this JVM cannot give enums repeatable hash codes", e);
    }
  }

  /**
   * Only the constants that the allow-list names. The process may have any other in a table of its
   * own already, so for jobs those have an address, as arrays do, and {@link Hashes} hides it.
   */
  public static void settleJdks() {
    NAMED.forEach(type -> Arrays.stream(type.getEnumConstants()).forEach(EnumHashes::settle));
  }

  static boolean isSettled(Enum<?> constant) {
    Class<?> type = constant.getDeclaringClass();
    return JobClassLoader.defined(type) || NAMED.contains(type);
  }
}
