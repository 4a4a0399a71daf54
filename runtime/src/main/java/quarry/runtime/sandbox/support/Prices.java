package quarry.runtime.sandbox.support;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Charges for calls that touch only a part of their operands. The allow-list's {@code cost} tags
 * name these methods, each of which takes the call's first operands.
 */
public final class Prices {
  private static final int COVERED_ELEMENTS = 64;

  private Prices() {}

  /** The text or list gets this length. */
  public static void growth(Object grown, int length) {
    long bytes = (long) length * (grown instanceof List ? Costs.REFERENCE_BYTES : 1);
    Costs.limit(bytes);
    Meter.allocate(bytes - Costs.bytes(grown));
  }

  /** It may have the room already, and a price cannot depend on that. */
  public static void room(Object grown, int length) {
    Costs.limit((long) length * (grown instanceof List ? Costs.REFERENCE_BYTES : 1));
  }

  public static void copies(int count) {
    Costs.limit((long) count * Costs.REFERENCE_BYTES);
  }

  public static void range(CharSequence text, int from, int to) {
    Meter.allocate(Math.min(Costs.bytes(text), to) - from);
  }

  public static void range(BitSet bits, int from, int to) {
    Meter.allocate((Math.min(8 * Costs.bytes(bits), to) - from) / 8);
  }

  public static void copy(
      @Nullable Object source,
      int unusedFrom,
      @Nullable Object unusedTarget,
      int unusedTo,
      int count) {
    if (count > COVERED_ELEMENTS && source != null) {
      array(source.getClass().getComponentType(), count);
    }
  }

  public static void array(@Nullable Class<?> element, int count) {
    boolean isNarrow = element == byte.class || element == boolean.class;
    boolean isHalf = element == char.class || element == short.class;
    Costs.ofCount(count, isNarrow ? 1 : isHalf ? 2 : Costs.REFERENCE_BYTES);
  }

  public static void bits(int count) {
    Meter.allocate(count / 8);
  }

  /** The call moves the text from this index on. */
  public static void tail(CharSequence text, int index) {
    Meter.allocate(index < 0 ? 0 : Costs.bytes(text) - index);
  }

  /** The same for a list. A linked or reversed one may start from the other end. */
  public static void tail(List<?> list, int index) {
    long after = index < 0 ? 0 : Costs.bytes(list) / Costs.REFERENCE_BYTES - index;
    boolean isArray = list instanceof ArrayList || list instanceof Vector;
    Meter.allocate(Math.min(isArray ? after : Math.min(index, after), Meter.MAX_ALLOCATION_BYTES));
  }

  public static void tail(List<?> list, @Nullable Object unusedElement, int index) {
    tail(list, index);
  }

  public static void replacement(CharSequence text, int from, int to) {
    replacement(text, from, to, "");
  }

  public static void replacement(CharSequence text, int from, int to, @Nullable String next) {
    if (Costs.bytes(next) != (long) to - from) {
      tail(text, to);
    }
  }

  /** The call walks the smaller of the two. */
  public static void smaller(Object one, @Nullable Object other) {
    Meter.allocate(Math.min(Costs.bytes(one), Costs.bytes(other)));
  }

  public static void removal(Collection<?> from, @Nullable Collection<?> removed) {
    smaller(from, from instanceof Set ? removed : from);
  }
}
