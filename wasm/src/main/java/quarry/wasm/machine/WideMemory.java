package quarry.wasm.machine;

import java.util.Objects;
import sun.misc.Unsafe;

public final class WideMemory {
  private static final Unsafe UNSAFE = unsafe();
  private static final long BASE = Unsafe.ARRAY_BYTE_BASE_OFFSET;

  private static Unsafe unsafe() {
    try {
      var field = Unsafe.class.getDeclaredField("theUnsafe");
      field.setAccessible(true);
      return (Unsafe) field.get(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  public static short getSHORT(byte[] memory, int at) {
    return UNSAFE.getShort(memory, BASE + Objects.checkIndex(at, memory.length - 1));
  }

  public static void setSHORT(byte[] memory, int at, short value) {
    UNSAFE.putShort(memory, BASE + Objects.checkIndex(at, memory.length - 1), value);
  }

  public static int getINT(byte[] memory, int at) {
    return UNSAFE.getInt(memory, BASE + Objects.checkIndex(at, memory.length - 3));
  }

  public static void setINT(byte[] memory, int at, int value) {
    UNSAFE.putInt(memory, BASE + Objects.checkIndex(at, memory.length - 3), value);
  }

  public static long getLONG(byte[] memory, int at) {
    return UNSAFE.getLong(memory, BASE + Objects.checkIndex(at, memory.length - 7));
  }

  public static void setLONG(byte[] memory, int at, long value) {
    UNSAFE.putLong(memory, BASE + Objects.checkIndex(at, memory.length - 7), value);
  }

  public static float getFLOAT(byte[] memory, int at) {
    return UNSAFE.getFloat(memory, BASE + Objects.checkIndex(at, memory.length - 3));
  }

  public static void setFLOAT(byte[] memory, int at, float value) {
    UNSAFE.putFloat(memory, BASE + Objects.checkIndex(at, memory.length - 3), value);
  }

  public static double getDOUBLE(byte[] memory, int at) {
    return UNSAFE.getDouble(memory, BASE + Objects.checkIndex(at, memory.length - 7));
  }

  public static void setDOUBLE(byte[] memory, int at, double value) {
    UNSAFE.putDouble(memory, BASE + Objects.checkIndex(at, memory.length - 7), value);
  }
}
