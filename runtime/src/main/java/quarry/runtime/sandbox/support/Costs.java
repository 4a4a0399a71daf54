package quarry.runtime.sandbox.support;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Charges for JDK calls whose time or memory grows with their operands. */
public final class Costs {
  public static final int REFERENCE_BYTES = 4;

  static final int EARLY_END_BYTES = 300;
  private static final int COVERED_FACTOR_BYTES = 64;

  private static final MethodHandle TOKEN_AHEAD = JdkFields.getter(Scanner.class, "hasNextResult");
  private static final MethodHandle LARGE_VALUE = JdkFields.getter(BigDecimal.class, "intVal");

  private Costs() {}

  /** The call reads or makes all of this. */
  public static void ofSize(@Nullable Object operand) {
    if (operand instanceof BigDecimal number) {
      ofSize(number);
    } else if (operand instanceof MathContext context) {
      ofSize(context);
    } else {
      Meter.allocate(bytes(operand));
    }
  }

  // The same for operands whose type is known, which spares the commonest calls a search for it.

  public static void ofSize(@Nullable String text) {
    Meter.allocate(text == null ? 0 : text.length());
  }

  public static void ofSize(@Nullable BigInteger number) {
    Meter.allocate(number == null ? 0 : number.bitLength() / 8);
  }

  public static void ofSize(@Nullable BigDecimal number) {
    if (number != null) {
      Meter.allocate(bytesOf(number));
      ofDigits(number.scale());
    }
  }

  public static void ofSize(@Nullable MathContext context) {
    ofDigits(context == null ? 0 : context.getPrecision());
  }

  public static void ofSize(@Nullable StringBuilder text) {
    Meter.allocate(text == null ? 0 : text.length());
  }

  public static void ofSize(@Nullable BitSet bits) {
    Meter.allocate(bits == null ? 0 : bits.length() / 8);
  }

  /** The call may raise ten to this power. */
  private static void ofDigits(int digits) {
    ofSquaring(Math.abs((long) digits) / 2);
  }

  /** The call reads or makes this many elements. */
  public static void ofCount(long count, int elementBytes) {
    Meter.allocate(Math.clamp(count, 0, Integer.MAX_VALUE) * (long) elementBytes);
  }

  /** How much a search of this collection may read. It is quick only in a set. */
  public static long searchedBytes(@Nullable Object collection) {
    return collection instanceof ArrayList || !(collection instanceof Set) ? bytes(collection) : 0;
  }

  // A scan pays afterwards, for as far as its result shows that it got. One that ended early at an
  // unknown place pays little, since the price of the whole would fail a task that is quick.

  public static void ofFind(boolean found, long bytes) {
    Meter.allocate(found ? Math.min(bytes, EARLY_END_BYTES) : bytes);
  }

  public static void ofFind(int index, long bytes) {
    Meter.allocate(index < 0 ? bytes : index);
  }

  public static void ofRead(int count, long bytes) {
    Meter.allocate(Math.min(count, bytes));
  }

  /** The call made this, unless it gave its operand back. */
  @SuppressWarnings("ReferenceEquality")
  public static void ofMade(@Nullable Object result, @Nullable Object operand) {
    Meter.allocate(result == operand ? 0 : bytes(result));
  }

  /** The scanner has looked at its next token or line, and may be asked to again. */
  public static void ofTokenAhead(Scanner scanner) {
    Meter.current().charge(20 * bytes(JdkFields.read(TOKEN_AHEAD, scanner)));
  }

  /**
   * How much a call reads that walks two operands in step, and is spared that for one and the same.
   */
  @SuppressWarnings("ReferenceEquality")
  public static long pairedBytes(@Nullable Object one, @Nullable Object other) {
    return one == other ? 0 : Math.min(bytes(one), bytes(other));
  }

  public static void ofFindLast(int index, long listBytes) {
    Meter.allocate(listBytes - (long) REFERENCE_BYTES * Math.max(0, index));
  }

  public static void ofMatch(boolean matched, long bytes) {
    ofFind(!matched, bytes);
  }

  public static void ofMatch(int order, long bytes) {
    ofFind(order != 0, bytes);
  }

  /** The call sorts an array or a list. */
  public static void ofSort(@Nullable Object elements) {
    ofSort(elements, 0, elements instanceof List ? Counts.of(elements) : arrayLength(elements));
  }

  /**
   * The JDK is quick with what is nearly sorted. Only numbers can be asked whether they are, so
   * objects pay less for each comparison.
   */
  public static void ofSort(@Nullable Object elements, int from, int to) {
    if (from < 0 || from > to || (to > arrayLength(elements) && !(elements instanceof List))) {
      return;
    }
    int each =
        switch (elements) {
          case int[] a -> 10 * log(runs(from, to, i -> Integer.compare(a[i - 1], a[i])));
          case long[] a -> 10 * log(runs(from, to, i -> Long.compare(a[i - 1], a[i])));
          case float[] a -> 10 * log(runs(from, to, i -> Float.compare(a[i - 1], a[i])));
          case double[] a -> 10 * log(runs(from, to, i -> Double.compare(a[i - 1], a[i])));
          case byte[] _, char[] _, short[] _ -> 10;
          case null, default -> 2 * log(to - from);
        };
    Meter.current().charge((long) each * (to - from));
  }

  /** About how many rising or falling runs there are. */
  private static int runs(int from, int to, IntUnaryOperator orderAt) {
    int rises = 0;
    int falls = 0;
    for (int i = from + 1; i < to; i++) {
      int order = orderAt.applyAsInt(i);
      rises += order >>> 31;
      falls += -order >>> 31;
    }
    return 1 + Math.min(rises, falls);
  }

  private static int log(int count) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(count);
  }

  /** The call converts a big number or its text, or takes a root. */
  public static void ofArithmetic(@Nullable Object number) {
    ofSquaring(bytes(number));
  }

  /** Its {@code unscaledValue} would make an object for a small number. */
  static long bytesOf(BigDecimal number) {
    return JdkFields.read(LARGE_VALUE, number) instanceof BigInteger large
            && large.bitLength() > Long.SIZE
        ? large.bitLength() / 8
        : Long.BYTES;
  }

  static void ofMultiplying(long bytesA, long bytesB) {
    if (bytesA + bytesB <= COVERED_FACTOR_BYTES) {
      return;
    }
    limit(bytesA + bytesB);
    Meter.current()
        .charge((bytesA + bytesB) * (1 + (long) Math.sqrt((double) Math.min(bytesA, bytesB))));
  }

  /** The call makes a number of this size from its halves, or splits it into them. */
  public static void ofSquaring(long bytes) {
    ofMultiplying(bytes / 2, bytes / 2);
  }

  /** Stops the step if something of this size is too large, and charges nothing. */
  static void limit(long bytes) {
    if (bytes > Meter.MAX_ALLOCATION_BYTES) {
      Meter.allocate(bytes);
    }
  }

  static int arrayLength(@Nullable Object object) {
    return object != null && object.getClass().isArray() ? Array.getLength(object) : 0;
  }

  /** A size that depends on content alone, never on capacity or on how the JVM lays it out. */
  public static long bytes(@Nullable Object operand) {
    // A type switch costs more than many of the calls that are priced by it.
    return operand instanceof ArrayList<?> list && list.getClass() == ArrayList.class
        ? (long) REFERENCE_BYTES * list.size()
        : operand instanceof String text ? text.length() : otherBytes(operand);
  }

  private static long otherBytes(@Nullable Object operand) {
    return switch (operand) {
      case null -> 0;
      case Object[] array -> (long) REFERENCE_BYTES * array.length;
      case int[] array -> 4L * array.length;
      case long[] array -> 8L * array.length;
      case double[] array -> 8L * array.length;
      case byte[] array -> array.length;
      case JobObject _, JobRecord _ -> 0;
      case Collection<?> collection -> (long) REFERENCE_BYTES * Counts.of(collection);
      case Map<?, ?> map -> 2L * REFERENCE_BYTES * Counts.of(map);
      case JobInstance _ -> 0;
      case CharSequence text -> text.length();
      case StringJoiner text -> text.length();
      case BigInteger number -> number.bitLength() / 8;
      case BigDecimal number -> bytesOf(number);

      case BitSet bits -> bits.length() / 8;
      case ByteBuffer buffer -> buffer.remaining();
      default -> 2L * arrayLength(operand);
    };
  }
}
