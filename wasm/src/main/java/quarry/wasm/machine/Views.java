package quarry.wasm.machine;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** How translated code reads and writes the numbers in its memory. */
public final class Views {
  public static final VarHandle SHORT = of(short[].class);
  public static final VarHandle INT = of(int[].class);
  public static final VarHandle LONG = of(long[].class);
  public static final VarHandle FLOAT = of(float[].class);
  public static final VarHandle DOUBLE = of(double[].class);

  private Views() {}

  private static VarHandle of(Class<?> array) {
    return MethodHandles.byteArrayViewVarHandle(array, ByteOrder.LITTLE_ENDIAN);
  }
}
