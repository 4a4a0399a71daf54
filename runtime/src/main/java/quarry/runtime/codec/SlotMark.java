package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.JobRecord;

/**
 * Precedes a value that several continuations wait for. The task that gave the value did not know
 * that, so each of them {@linkplain Labels labels} its objects as they arrive, and all in the same
 * way.
 *
 * <p>What only one of them can reach is that one's own. So a wavefront may deal out the components
 * of a record, one to each neighbour, who changes it in place.
 */
public final class SlotMark {
  /** Stands for a waiter that may read all of the value. */
  public static final int ANY_READER = -1;

  private SlotMark() {}

  /** Stands for a waiter that takes the value as that parameter of a continuation's class. */
  public static int reader(int classIndex, int parameter) {
    return 2 * classIndex + parameter;
  }

  /** For the slot with that number among those of a run, whose tasks have that depth. */
  public static Parcel of(int depth, int slot, List<Integer> readers) {
    List<Integer> sorted = readers.stream().sorted().toList();
    ByteBuffer bytes = ByteBuffer.allocate(1 + Long.BYTES + Integer.BYTES * (1 + sorted.size()));
    int countAt = bytes.put(Tag.SLOT).putLong(Labels.ofSlot(depth, slot)).position();
    int count = 0;
    bytes.putInt(0);
    for (int i = 0; i < sorted.size(); i++) {
      // Two alike say as much as any number.
      if (i < 2 || !sorted.get(i).equals(sorted.get(i - 2))) {
        bytes.putInt(sorted.get(i));
        count++;
      }
    }
    return Parcel.of(ByteString.copyFrom(bytes.putInt(countAt, count).flip()));
  }

  /** Tells which of the value's objects at most one of those readers can reach. */
  static Predicate<Object> unshared(
      @Nullable Object value, int[] readers, Codec codec, Originals originals) {
    List<Set<String>> partial = new ArrayList<>();
    for (int reader : readers) {
      Set<String> components =
          reader < 0
              ? null
              : codec.record(codec.classAt(reader / 2)).footprint.inputsRead().get(reader % 2);
      if (components != null) {
        partial.add(components);
      }
    }
    int whole = readers.length - partial.size();
    if (whole > 1 || !(value instanceof JobRecord record)) {
      return _ -> false;
    }
    IdentityHashMap<Object, Integer> reached = new IdentityHashMap<>();
    for (Set<String> components : partial) {
      for (Object object :
          originals.reachedFrom(Reading.components(record, components, codec), record)) {
        reached.merge(object, 1, Integer::sum);
      }
    }
    return object -> whole + reached.getOrDefault(object, 0) <= 1;
  }
}
