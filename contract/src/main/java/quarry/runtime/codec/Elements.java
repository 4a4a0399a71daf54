package quarry.runtime.codec;

import java.nio.ByteBuffer;
import quarry.model.Malformed;

/** Moves a stretch of an array of primitives to and from plain big-endian data. */
final class Elements {
  private Elements() {}

  static void write(Object array, int from, int count, ByteBuffer out) {
    int end = out.position() + count * Tag.width(array.getClass().getComponentType());
    switch (array) {
      case byte[] values -> out.put(values, from, count);
      case short[] values -> out.asShortBuffer().put(values, from, count);
      case char[] values -> out.asCharBuffer().put(values, from, count);
      case int[] values -> out.asIntBuffer().put(values, from, count);
      case long[] values -> out.asLongBuffer().put(values, from, count);
      case float[] values -> {
        for (int i = from; i < from + count; i++) {
          out.putInt(Float.floatToIntBits(values[i]));
        }
      }
      case double[] values -> {
        for (int i = from; i < from + count; i++) {
          out.putLong(Double.doubleToLongBits(values[i]));
        }
      }
      default -> {
        for (int i = from; i < from + count; i++) {
          out.put((byte) (((boolean[]) array)[i] ? 1 : 0));
        }
      }
    }
    out.position(end);
  }

  /** Throws {@link Malformed}. */
  static void read(ByteBuffer in, Object array, int from, int count) {
    int end = in.position() + count * Tag.width(array.getClass().getComponentType());
    switch (array) {
      case byte[] values -> in.get(values, from, count);
      case short[] values -> in.asShortBuffer().get(values, from, count);
      case char[] values -> in.asCharBuffer().get(values, from, count);
      case int[] values -> in.asIntBuffer().get(values, from, count);
      case long[] values -> in.asLongBuffer().get(values, from, count);
      case float[] values -> {
        for (int i = from; i < from + count; i++) {
          values[i] = canonicalFloat(in.getInt());
        }
      }
      case double[] values -> {
        for (int i = from; i < from + count; i++) {
          values[i] = canonicalDouble(in.getLong());
        }
      }
      default -> {
        for (int i = from; i < from + count; i++) {
          byte bit = in.get();
          Malformed.unless(bit == 0 || bit == 1, Tag.NOT_CANONICAL);
          ((boolean[]) array)[i] = bit == 1;
        }
      }
    }
    in.position(end);
  }

  static float canonicalFloat(int bits) {
    float value = Float.intBitsToFloat(bits);
    Malformed.unless(Float.floatToIntBits(value) == bits, Tag.NOT_CANONICAL);
    return value;
  }

  static double canonicalDouble(long bits) {
    double value = Double.longBitsToDouble(bits);
    Malformed.unless(Double.doubleToLongBits(value) == bits, Tag.NOT_CANONICAL);
    return value;
  }
}
