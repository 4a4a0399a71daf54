package quarry.runtime.codec;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a matrix, or of any array of many arrays of primitives. Each row stays an object of
 * its own, but their elements travel as one {@link Bulk}: it is hashed once, and is the same
 * payload whatever marks the rows have.
 */
final class Table {
  /** Fewer rows, and larger ones, stay payloads of their own, which other values can share. */
  private static final int MIN_ROWS = 17;

  private static final int MAX_ROW_BYTES = 1 << 20;

  /** The marks of more rows than fit in this become a payload, and are not in every task. */
  static final int LITERAL_BYTES = 1024;

  /** A place among a table's elements, which nothing writes to. */
  record Place(Object flat, int from) {
    boolean holds(Object row) {
      int to = from + Array.getLength(row);
      return switch (row) {
        case double[] it -> Arrays.equals(it, 0, it.length, (double[]) flat, from, to);
        case int[] it -> Arrays.equals(it, 0, it.length, (int[]) flat, from, to);
        case long[] it -> Arrays.equals(it, 0, it.length, (long[]) flat, from, to);
        case float[] it -> Arrays.equals(it, 0, it.length, (float[]) flat, from, to);
        case byte[] it -> Arrays.equals(it, 0, it.length, (byte[]) flat, from, to);
        case short[] it -> Arrays.equals(it, 0, it.length, (short[]) flat, from, to);
        case char[] it -> Arrays.equals(it, 0, it.length, (char[]) flat, from, to);
        default -> Arrays.equals((boolean[]) row, 0, to - from, (boolean[]) flat, from, to);
      };
    }
  }

  final Bulk bulk;
  private final List<Object> rows;

  /** Whether this run has packed it, and cannot have changed it since. */
  boolean packed;

  Table(List<Object> rows, Bulk bulk) {
    this.rows = rows;
    this.bulk = bulk;
  }

  static boolean suits(@Nullable Object[] array) {
    Class<?> element = array.getClass().getComponentType().getComponentType();
    if (array.length < MIN_ROWS || element == null || !element.isPrimitive()) {
      return false;
    }
    int longest = MAX_ROW_BYTES / Tag.width(element);
    for (Object row : array) {
      if (row != null && Array.getLength(row) >= longest) {
        return false;
      }
    }
    return true;
  }

  /** A copy of the rows' elements, of which there are so many. */
  @SuppressWarnings("SuspiciousSystemArraycopy")
  static Object flatten(List<Object> rows, Class<?> element, int length) {
    Object flat = Array.newInstance(element, length);
    int at = 0;
    for (Object row : rows) {
      System.arraycopy(row, 0, flat, at, Array.getLength(row));
      at += Array.getLength(row);
    }
    return flat;
  }

  /** Whether these are its rows, and are still as its bulk has them. */
  boolean holds(List<Object> others) {
    if (!rows.equals(others)) {
      return false;
    }
    int at = 0;
    for (int i = 0; !packed && i < rows.size(); i++) {
      if (!new Place(bulk.array, at).holds(rows.get(i))) {
        return false;
      }
      at += Array.getLength(rows.get(i));
    }
    return true;
  }
}
