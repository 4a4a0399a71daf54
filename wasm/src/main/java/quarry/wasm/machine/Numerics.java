package quarry.wasm.machine;

/** The numeric instructions that neither the JVM nor {@code java.lang} has. */
public final class Numerics {
  private Numerics() {}

  public static int divide(int a, int b) {
    requireFits(b != -1 || a != Integer.MIN_VALUE);
    return a / b;
  }

  public static long divide(long a, long b) {
    requireFits(b != -1 || a != Long.MIN_VALUE);
    return a / b;
  }

  // Java leaves the sign and payload of a NaN open in its own forms of these six.

  public static float abs(float x) {
    return Float.intBitsToFloat(Float.floatToRawIntBits(x) & Integer.MAX_VALUE);
  }

  public static double abs(double x) {
    return Double.longBitsToDouble(Double.doubleToRawLongBits(x) & Long.MAX_VALUE);
  }

  public static float negate(float x) {
    return Float.intBitsToFloat(Float.floatToRawIntBits(x) ^ Integer.MIN_VALUE);
  }

  public static double negate(double x) {
    return Double.longBitsToDouble(Double.doubleToRawLongBits(x) ^ Long.MIN_VALUE);
  }

  public static float copySign(float x, float sign) {
    int signBit = Float.floatToRawIntBits(sign) & Integer.MIN_VALUE;
    return Float.intBitsToFloat(Float.floatToRawIntBits(abs(x)) | signBit);
  }

  public static double copySign(double x, double sign) {
    long signBit = Double.doubleToRawLongBits(sign) & Long.MIN_VALUE;
    return Double.longBitsToDouble(Double.doubleToRawLongBits(abs(x)) | signBit);
  }

  public static double truncate(double x) {
    return x < 0 ? Math.ceil(x) : Math.floor(x);
  }

  public static int toI32(double x) {
    requireFits(x > -0x1p31 - 1 && x < 0x1p31);
    return (int) x;
  }

  public static int toU32(double x) {
    requireFits(x > -1 && x < 0x1p32);
    return (int) (long) x;
  }

  public static long toI64(double x) {
    requireFits(x >= -0x1p63 && x < 0x1p63);
    return (long) x;
  }

  public static long toU64(double x) {
    requireFits(x > -1 && x < 0x1p64);
    return saturateU64(x);
  }

  public static int saturateU32(double x) {
    return (int) Math.clamp((long) x, 0, 0xFFFFFFFFL);
  }

  public static long saturateU64(double x) {
    return x >= 0x1p63 ? (long) (x - 0x1p63) | Long.MIN_VALUE : Math.max(0, (long) x);
  }

  /** The lowest bit is kept while halving, so that it rounds once. */
  public static float unsignedToF32(long x) {
    return x >= 0 ? (float) x : 2 * (float) ((x >>> 1) | (x & 1));
  }

  public static double unsignedToF64(long x) {
    return x >= 0 ? (double) x : 2 * (double) ((x >>> 1) | (x & 1));
  }

  private static void requireFits(boolean fits) {
    if (!fits) {
      throw new Trap("a number does not fit its integer type");
    }
  }
}
