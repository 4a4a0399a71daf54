package quarry.model.inputs;

import java.nio.ByteOrder;
import java.util.List;
import java.util.regex.Pattern;
import quarry.model.Malformed;

/**
 * The type of an array's elements.
 *
 * @param kind NumPy's letter: b for a boolean, i and u for whole numbers, and f for reals
 */
public record ElementType(char kind, int bytes, ByteOrder order) {
  private static final Pattern KNOWN = Pattern.compile("[<>|][biu]1|[<>][iuf][248]");

  /** Takes NumPy's {@code dtype.str}, and throws {@link Malformed} for any but plain numbers. */
  public static ElementType parse(String dtype) {
    Malformed.unless(
        KNOWN.matcher(dtype).matches(),
        "an array's dtype must be that of booleans, whole numbers or reals, such as <f8, and not "
            + dtype);
    return new ElementType(
        dtype.charAt(1),
        dtype.charAt(2) - '0',
        dtype.charAt(0) == '>' ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN);
  }

  /** Whether an array of that shape takes exactly so many bytes. */
  public boolean fills(List<Long> shape, long size) {
    try {
      return shape.stream().allMatch(length -> length >= 0)
          && shape.stream().reduce((long) bytes, Math::multiplyExact) == size;
    } catch (ArithmeticException tooLarge) {
      return false;
    }
  }
}
