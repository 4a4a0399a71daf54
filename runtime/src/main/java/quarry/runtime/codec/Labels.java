package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an object one object while several tasks hold copies of it. The run that hands it out gives
 * it a label, which stays with it in tasks and values, and a run that is given two copies gets one
 * of them twice. No task may leave it changed, so the copies stay alike. The last continuation to
 * hold it releases the label, and the object is its own again.
 *
 * <p>A label is the depth of the tasks that it was made for, a {@linkplain SlotMark slot} or 0, and
 * a number. None outlives the step that its run returned, so two that can meet never have one depth
 * unless they have one maker.
 */
final class Labels {
  static final long NONE = -1;

  private static final int NUMBER_BITS = 29;
  private static final int SLOT_BITS = 17;
  private static final int DEPTH_SHIFT = SLOT_BITS + NUMBER_BITS;
  private static final int LENT_DEPTH = (1 << (Long.SIZE - 1 - DEPTH_SHIFT)) - 1;

  private @Nullable Map<Class<?>, Arrivals> arrived;

  private int depth;

  /**
   * The numbers that the running continuation releases, in order. Empty stands for all. A negative
   * one stands for all those of a slot.
   */
  private int @Nullable [] released;

  static long of(int depth, int number) {
    return (long) depth << DEPTH_SHIFT | number;
  }

  /** The label of an object in a {@link Loan}. No task is as deep as it says. */
  static long lent(int number) {
    return of(LENT_DEPTH, number);
  }

  /** The same for a task that cannot give it back, in whose bytes it is only watched. */
  static long watched(int number) {
    return ofSlot(LENT_DEPTH, 1) + number;
  }

  static boolean isLent(long label) {
    return label >= lent(0);
  }

  /** The label of the first object in the value of that slot, which counts from 1. */
  static long ofSlot(int depth, int slot) {
    return of(depth, 0) | (long) slot << NUMBER_BITS;
  }

  /** What precedes an object with that label. */
  static ByteString mark(long label) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(1 + Long.BYTES).put(Tag.LABELLED).putLong(label).flip());
  }

  /** What precedes a continuation that releases these. */
  static ByteString release(List<Integer> numbers) {
    ByteBuffer bytes = ByteBuffer.allocate(5 + Integer.BYTES * numbers.size());
    bytes.put(Tag.RELEASING).putInt(numbers.size());
    numbers.stream().sorted().forEach(bytes::putInt);
    return ByteString.copyFrom(bytes.flip());
  }

  void begin(int runDepth) {
    depth = runDepth;
    arrived = null;
    released = null;
  }

  void releasing(int[] numbers) {
    released = numbers;
  }

  boolean isEmpty() {
    return arrived == null;
  }

  Arrivals.@Nullable Arrival arrivalOf(Object object) {
    Arrivals ofClass = arrived == null ? null : arrived.get(object.getClass());
    return ofClass == null ? null : ofClass.of(object);
  }

  /** The label that stays on it. */
  long labelOf(Arrivals.@Nullable Arrival arrival) {
    return arrival == null || isReleased(arrival.label) ? NONE : arrival.label;
  }

  /** A copy has arrived. Gives the one that came before it, if any. */
  @Nullable Object earlierCopy(long label, Object copy) {
    arrived = arrived == null ? new LinkedHashMap<>() : arrived;
    Arrivals ofClass = arrived.computeIfAbsent(copy.getClass(), _ -> new Arrivals());
    Object first = ofClass.withLabel(label);
    if (first == null) {
      ofClass.add(copy, label);
    }
    return first;
  }

  boolean isReleased(long label) {
    if (released == null || label >>> DEPTH_SHIFT != depth) {
      return false;
    }
    int slot = (int) (label >>> NUMBER_BITS) & ((1 << SLOT_BITS) - 1);
    int number = slot > 0 ? -slot : (int) label;
    return released.length == 0 || Arrays.binarySearch(released, number) >= 0;
  }
}
