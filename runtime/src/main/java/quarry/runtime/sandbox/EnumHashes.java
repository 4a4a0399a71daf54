package quarry.runtime.sandbox;

import java.lang.invoke.MethodHandle;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.stream.Collector;

/**
 * Gives enum constants the hash code of their names. {@code Enum.hashCode} is final, and the JDK's
 * lists and tables call it themselves, so the value goes into the field where it keeps its answer.
 */
public final class EnumHashes {
  private static final MethodHandle SET_HASH = JdkFields.intSetter(Enum.class, "hash");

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

  /** The constants that jobs can name outside their own classes. */
  static void settleJdks() {
    Arrays.stream(RoundingMode.values()).forEach(EnumHashes::settle);
    Arrays.stream(Collector.Characteristics.values()).forEach(EnumHashes::settle);
  }
}
