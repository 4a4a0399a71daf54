package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an object one object while several tasks hold copies of it. The run that hands it out gives
 * it a label, which stays with it in tasks and values, and a run that is given two copies gets one
 * of them twice. No task may leave it changed, so the copies stay alike. The last continuation to
 * hold it releases the label, and the object is its own again.
 *
 * <p>A label is the depth of the tasks that it was made for, and a number. None outlives the step
 * that its run returned, so two that can meet never have one depth unless they have one maker.
 */
final class Labels {
  static final long NONE = -1;

  private @Nullable Map<Class<?>, Arrivals> arrived;

  private int depth;

  /** The copies of views that have arrived, with the labels of what they showed. */
  private @Nullable IdentityHashMap<Object, Long> shown;

  /**
   * The numbers that the running continuation releases, in order. Empty stands for all. A negative
   * one is the complement of a place in its input whose value it shares.
   */
  private int @Nullable [] released;

  static long of(int depth, int number) {
    return (long) depth << Integer.SIZE | number;
  }

  /** What precedes an object with that label. */
  static ByteString mark(long label, Holders.@Nullable Draft draft) {
    ByteBuffer bytes = ByteBuffer.allocate(1 + Long.BYTES);
    boolean isUnlabelled = draft != null && draft.use == Holders.Use.UNLABELLED;
    return ByteString.copyFrom(
        (isUnlabelled ? bytes.put(Tag.WATCHED) : bytes.put(Tag.LABELLED).putLong(label)).flip());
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
    shown = null;
  }

  void releasing(int[] numbers) {
    released = numbers;
  }

  /** The parts of the running continuation's input that other continuations get too. */
  List<@Nullable Object> sharedParts(@Nullable Object input) {
    List<@Nullable Object> parts = new ArrayList<>();
    for (int i = 0; released != null && i < released.length && released[i] < 0; i++) {
      int place = ~released[i];
      parts.add(input instanceof List<?> list && place < list.size() ? list.get(place) : input);
    }
    return parts;
  }

  boolean sharesInput() {
    return released != null && released.length > 0 && released[0] < 0;
  }

  /** A view of the object with that label has arrived. Gives that object, if this run has it. */
  @Nullable Object shownBy(Object view, long label) {
    if (!isReleased(label)) {
      shown = shown == null ? new IdentityHashMap<>() : shown;
      shown.put(view, label);
    }
    return arrived == null
        ? null
        : arrived.values().stream()
            .map(ofClass -> ofClass.withLabel(label))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  /** The label of what the object is a view of, or was before it travelled. */
  long labelShownBy(Object view) {
    Object original = Views.original(view);
    Long label = shown == null ? null : shown.getOrDefault(view, shown.get(original));
    return label != null ? label : labelOf(arrivalOf(original));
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
    return released != null
        && label >>> Integer.SIZE == depth
        && (released.length == 0 || Arrays.binarySearch(released, (int) label) >= 0);
  }
}
