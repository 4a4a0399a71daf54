package quarry.runtime.inputs;

import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import quarry.model.Malformed;
import quarry.model.inputs.ElementType;

/** Turns stored elements into an array of Java's, and never changes a value to make it fit. */
final class Elements {
  private static final Map<Class<?>, ElementType> OWN_TYPES =
      Map.of(
          double[].class, ElementType.parse("<f8"),
          float[].class, ElementType.parse("<f4"),
          long[].class, ElementType.parse("<i8"),
          int[].class, ElementType.parse("<i4"));

  private final ElementType type;
  private final ByteBuffer bytes;
  private final long firstIndex;
  private final Class<?> wanted;

  private Elements(ElementType type, byte[] bytes, long firstIndex, Class<?> wanted) {
    this.type = type;
    this.bytes = ByteBuffer.wrap(bytes).order(type.order());
    this.firstIndex = firstIndex;
    this.wanted = wanted;
  }

  static ElementType typeOf(Class<?> array) {
    return Objects.requireNonNull(OWN_TYPES.get(array));
  }

  /** Throws {@link Malformed} at a value that does not fit, which it names by its index. */
  static <T> T decode(ElementType type, byte[] bytes, long firstIndex, Class<T> array) {
    Object values = Array.newInstance(array.getComponentType(), bytes.length / type.bytes());
    Elements elements = new Elements(type, bytes, firstIndex, array.getComponentType());
    if (type.kind() == typeOf(array).kind() && type.bytes() == typeOf(array).bytes()) {
      elements.copyTo(values);
    } else {
      elements.convertTo(values);
    }
    return array.cast(values);
  }

  private void copyTo(Object values) {
    switch (values) {
      case double[] doubles -> bytes.asDoubleBuffer().get(doubles);
      case float[] floats -> bytes.asFloatBuffer().get(floats);
      case long[] longs -> bytes.asLongBuffer().get(longs);
      default -> bytes.asIntBuffer().get((int[]) values);
    }
  }

  private void convertTo(Object values) {
    for (int i = 0; bytes.hasRemaining(); i++) {
      if (values instanceof double[] doubles) {
        doubles[i] = nextReal();
      } else if (values instanceof float[] floats) {
        double real = nextReal();
        floats[i] = (float) real;
        require(floats[i] == real || Double.isNaN(real));
      } else if (values instanceof long[] longs) {
        longs[i] = nextWhole();
      } else {
        long whole = nextWhole();
        require(whole == (int) whole);
        ((int[]) values)[i] = (int) whole;
      }
    }
  }

  private double nextReal() {
    if (type.kind() != 'f') {
      long whole = nextWhole();
      require(whole != Long.MAX_VALUE && (long) (double) whole == whole);
      return (double) whole;
    }
    double real =
        switch (type.bytes()) {
          case Short.BYTES -> Float.float16ToFloat(bytes.getShort());
          case Float.BYTES -> bytes.getFloat();
          default -> bytes.getDouble();
        };
    // Processors differ in the bits that widening gives a NaN.
    return Double.isNaN(real) ? Double.NaN : real;
  }

  private long nextWhole() {
    if (type.kind() == 'f') {
      double real = nextReal();
      require(real < 0x1p63 && (double) (long) real == real);
      return (long) real;
    }
    boolean isSigned = type.kind() == 'i';
    long whole =
        switch (type.bytes()) {
          case Byte.BYTES -> isSigned ? bytes.get() : Byte.toUnsignedLong(bytes.get());
          case Short.BYTES -> isSigned ? bytes.getShort() : Short.toUnsignedLong(bytes.getShort());
          case Integer.BYTES -> isSigned ? bytes.getInt() : Integer.toUnsignedLong(bytes.getInt());
          default -> bytes.getLong();
        };
    require(isSigned || whole >= 0);
    return type.kind() == 'b' ? Math.min(whole, 1) : whole;
  }

  private void require(boolean fits) {
    if (!fits) {
      throw new Malformed(
          "no "
              + wanted
              + " holds its element "
              + (firstIndex + bytes.position() / type.bytes() - 1)
              + " exactly; read it as the type that it has, or convert it with NumPy's astype");
    }
  }
}
