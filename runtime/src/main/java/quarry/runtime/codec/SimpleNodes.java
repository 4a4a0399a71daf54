package quarry.runtime.codec;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.JobRecord;

/**
 * Copies the usual node of a search without encoding it: a record of numbers, enums, small arrays
 * of primitives or of such arrays, and {@code ArrayList}s of numbers. No code can tell the copy
 * from a decoded one. One thread uses it.
 */
public final class SimpleNodes {
  private static final int MAX_ELEMENTS = 2048;
  private static final int MAX_PARTS = 40;

  private final Codec codec;
  private final Problem problem;
  private final Object[] parts = new Object[MAX_PARTS];
  private final JobRecord.Copier checking = this::copyIfSimple;
  private int partCount;
  private int elements;
  private boolean isSimple;

  public SimpleNodes(Codec codec, Problem problem) {
    this.codec = codec;
    this.problem = problem;
  }

  /** A copy, if it is such a record and holds any array or list. */
  public @Nullable JobRecord snapshot(JobRecord node) {
    partCount = 0;
    elements = 0;
    isSimple = true;
    JobRecord copy = node.quarry$copy(checking);
    return isSimple && partCount > 0 ? copy : null;
  }

  /** How many the latest snapshot has. */
  public int elements() {
    return elements;
  }

  /** Copies a part of a snapshot, or gives null for one that is no array or list. */
  @SuppressWarnings("IfChainToSwitch") // A type switch costs more than these compares.
  public static @Nullable Object copyOf(@Nullable Object part) {
    if (part instanceof int[] values) {
      return values.clone();
    } else if (part instanceof byte[] values) {
      return values.clone();
    } else if (part instanceof boolean[] values) {
      return values.clone();
    } else if (part instanceof long[] values) {
      return values.clone();
    } else if (part instanceof ArrayList<?> values) {
      return new ArrayList<>(values);
    } else if (part instanceof Object[] rows) {
      @Nullable Object[] copy = rows.clone();
      Arrays.setAll(copy, i -> copyOf(rows[i]));
      return copy;
    }
    return part != null && part.getClass().isArray() ? Bulk.copyOf(part) : null;
  }

  private @Nullable Object copyIfSimple(@Nullable Object part) {
    if (part == null || isAtom(part)) {
      return part;
    }
    isSimple = isSimple && accepts(part);
    return isSimple ? copyOf(part) : part;
  }

  private boolean accepts(@Nullable Object part) {
    if (part == null || !isNew(part)) {
      return false;
    }
    Class<?> type = part.getClass();
    Class<?> element = type.getComponentType();
    if (type != ArrayList.class && element == null) {
      return false;
    }
    elements += part instanceof ArrayList<?> list ? list.size() : Array.getLength(part);
    if (elements > MAX_ELEMENTS
        || problem.numberOf(part) >= 0
        || codec.schema.constants.numberOf(part) >= 0) {
      return false;
    } else if (part instanceof ArrayList<?> list) {
      return list.stream().allMatch(each -> each != null && isAtom(each));
    } else if (part instanceof Object[] rows) {
      return element.isArray()
          && element.getComponentType().isPrimitive()
          && Arrays.stream(rows).allMatch(this::accepts);
    }
    // An encoding keeps only one of the many kinds of NaN.
    return !(part instanceof float[])
        && !(part instanceof double[] values && Arrays.stream(values).anyMatch(Double::isNaN));
  }

  /** An encoding would keep two references to one object so. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isNew(Object part) {
    for (int i = 0; i < partCount; i++) {
      if (parts[i] == part) {
        return false;
      }
    }
    if (partCount == MAX_PARTS) {
      return false;
    }
    parts[partCount++] = part;
    return true;
  }

  private boolean isAtom(Object part) {
    return part instanceof Integer
        || part instanceof Long
        || (part instanceof Enum<?> constant && codec.schema.owns(constant.getDeclaringClass()));
  }
}
