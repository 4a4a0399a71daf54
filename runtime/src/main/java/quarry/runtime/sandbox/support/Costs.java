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
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.StringJoiner;
import java.util.stream.BaseStream;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Charges for JDK calls whose time or memory grows with their operands. */
public final class Costs {
  public static final int REFERENCE_BYTES = 4;
  private static final int STREAM_ELEMENT_FUEL = 10;

  private static final int EARLY_END_BYTES = 1024;
  private static final int COVERED_FACTOR_BYTES = 64;
  private static final int MAX_PREPAID_ELEMENTS = 1 << 25;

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
  public static void ofDigits(int digits) {
    ofMultiplying(Math.abs((long) digits) / 2, 0);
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

  public static void ofFindLast(int index, long listBytes) {
    Meter.allocate(listBytes - (long) REFERENCE_BYTES * Math.max(0, index));
  }

  public static void ofMatch(boolean matched, long bytes) {
    ofFind(!matched, bytes);
  }

  public static void ofMatch(int order, long bytes) {
    ofFind(order != 0, bytes);
  }

  /** The call makes a stream over this much, most of which a search may leave unread. */
  public static void ofSource(long bytes) {
    Meter.current().chargeLater(bytes / 2);
  }

  /** The call can end the latest stream early. */
  public static void stopsEarly() {
    Meter.current().forgiveAbove(EARLY_END_BYTES / 2);
  }

  /**
   * The call moves the elements of a list from this index on, or walks there from the nearer end.
   */
  public static void ofShift(List<?> list, int index) {
    long after = list.size() - (long) index;
    long moved = list instanceof LinkedList ? Math.min(index, after) : after;
    Meter.allocate(Math.min(moved, Meter.MAX_ALLOCATION_BYTES));
  }

  /** The call sorts an array or a list. */
  public static void ofSort(@Nullable Object elements) {
    ofSorting(elements instanceof List<?> list ? list.size() : arrayLength(elements));
  }

  public static void ofSorting(long count) {
    Meter.current().charge(10 * count * (Long.SIZE - Long.numberOfLeadingZeros(count)));
  }

  /** The call multiplies, divides or converts big numbers. */
  public static void ofArithmetic(@Nullable Object a, @Nullable Object b) {
    ofMultiplying(bytes(a), bytes(b));
  }

  public static void ofArithmetic(@Nullable BigInteger a, @Nullable BigInteger b) {
    ofMultiplying(a == null ? 0 : a.bitLength() / 8, b == null ? 0 : b.bitLength() / 8);
  }

  public static void ofArithmetic(@Nullable BigDecimal a, @Nullable BigDecimal b) {
    ofMultiplying(a == null ? 0 : bytesOf(a), b == null ? 0 : bytesOf(b));
  }

  /** Its {@code unscaledValue} would make an object for a small number. */
  private static long bytesOf(BigDecimal number) {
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
    long shorter = bytesB == 0 ? bytesA : Math.min(bytesA, bytesB);
    Meter.current().charge((bytesA + bytesB) * (1 + (long) Math.sqrt((double) shorter)));
  }

  /** The call returned a stream that may be endless and need never call the job's code. */
  public static Object metered(BaseStream<?, ?> stream) {
    Meter meter = Meter.current();
    return switch (stream) {
      case IntStream ints -> {
        Spliterator.OfInt source = ints.spliterator();
        IntStream again = StreamSupport.intStream(source, false);
        yield paysUpFront(source) ? again : again.peek(_ -> meter.tick(STREAM_ELEMENT_FUEL));
      }
      case LongStream longs -> {
        Spliterator.OfLong source = longs.spliterator();
        LongStream again = StreamSupport.longStream(source, false);
        yield paysUpFront(source) ? again : again.peek(_ -> meter.tick(STREAM_ELEMENT_FUEL));
      }
      case DoubleStream doubles -> doubles.peek(_ -> meter.tick(STREAM_ELEMENT_FUEL));
      default -> ((Stream<?>) stream).peek(_ -> meter.tick(STREAM_ELEMENT_FUEL));
    };
  }

  /** A short range is spared a stage. */
  private static boolean paysUpFront(Spliterator<?> source) {
    boolean isShort = source.estimateSize() <= MAX_PREPAID_ELEMENTS;
    Meter.current().chargeLater(isShort ? source.estimateSize() / 16 : 0);
    return isShort;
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
      case Collection<?> collection -> (long) REFERENCE_BYTES * collection.size();
      case Map<?, ?> map -> 2L * REFERENCE_BYTES * map.size();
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
