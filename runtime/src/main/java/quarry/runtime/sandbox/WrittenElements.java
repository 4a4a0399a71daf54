package quarry.runtime.sandbox;

import java.util.BitSet;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.StaticPlan.Slot;

/** Fails a task that reads an element of a static buffer which it has not written itself. */
public final class WrittenElements {
  private record Watched(@Nullable Object array, @Nullable Slot slot, BitSet written) {}

  private static final Watched NONE = new Watched(null, null, new BitSet());

  private final IdentityHashMap<Object, Watched> all = new IdentityHashMap<>();

  /** Loops mostly go back and forth between two arrays. */
  private Watched latest = NONE;

  private Watched previous = NONE;

  WrittenElements() {}

  void watch(@Nullable Object array, Slot slot) {
    if (array != null) {
      all.putIfAbsent(array, new Watched(array, slot, new BitSet()));
    }
  }

  /** The task must write each element again. */
  void forget(@Nullable Object array) {
    all.computeIfPresent(array, (_, old) -> new Watched(array, old.slot(), new BitSet()));
    latest = NONE;
    previous = NONE;
  }

  boolean isAllWritten(@Nullable Object array) {
    Watched watched = all.get(array);
    return watched != null && watched.written().nextClearBit(0) >= Costs.arrayLength(array);
  }

  /** For rewritten code: precedes a store. */
  public static void writing(@Nullable Object array, int index) {
    Watched watched = find(array);
    if (watched.slot() != null && index >= 0 && index < Costs.arrayLength(array)) {
      watched.written().set(index);
    }
  }

  /** For rewritten code: precedes a load. */
  public static void reading(@Nullable Object array, int index) {
    Watched watched = find(array);
    if (watched.slot() != null && index >= 0 && !watched.written().get(index)) {
      readingRange(array, index, index + 1);
    }
  }

  /** For rewritten code: follows a JDK call that has filled this part, as far as it exists. */
  public static void writingRange(@Nullable Object array, int from, int to) {
    Watched watched = find(array);
    int end = Math.min(to, Costs.arrayLength(array));
    if (watched.slot() != null && from >= 0 && from < end) {
      watched.written().set(from, end);
    }
  }

  /** For rewritten code: precedes a JDK call that reads this part, as far as it exists. */
  public static void readingRange(@Nullable Object array, int from, int to) {
    int end = Math.min(to, Costs.arrayLength(array));
    if (array instanceof Object[] rows && hasRows(rows)) {
      for (int row = Math.max(0, from); row < end; row++) {
        Meter.current().tick(1);
        readingRange(rows[row], 0, Integer.MAX_VALUE);
      }
    }
    Watched watched = find(array);
    Slot slot = watched.slot();
    int unwritten = watched.written().nextClearBit(Math.max(0, from));
    if (slot != null && unwritten < end) {
      throw Guards.forbiddenHere(
          "reads element "
              + unwritten
              + " of "
              + slot.field().id()
              + " before this task has written it, as "
              + slot.changedAt()
              + " may"
              + OwnStatics.ADVICE);
    }
  }

  private static boolean hasRows(Object[] array) {
    return array.getClass().componentType().isArray();
  }

  @SuppressWarnings("ReferenceEquality")
  private static Watched find(@Nullable Object array) {
    OwnStatics own = Meter.current().own;
    if (own == null) {
      return NONE;
    }
    WrittenElements elements = own.elements;
    if (elements.latest.array() == array) {
      return elements.latest;
    } else if (elements.previous.array() == array) {
      return elements.previous;
    }
    Watched found = elements.all.get(array);
    if (found != null) {
      elements.previous = elements.latest;
      elements.latest = found;
    }
    return found == null ? NONE : found;
  }
}
