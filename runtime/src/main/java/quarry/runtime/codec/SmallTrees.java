package quarry.runtime.codec;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.JobRecord;

/**
 * The short cut for tiny tasks and values: a small tree of records, optionals and strings cannot
 * change, so it is measured when it is given and copied when it is taken, and has no bytes between.
 */
final class SmallTrees {
  private static final int MAX_OBJECTS = 24;
  private static final int MAX_CHARS = 1024;

  private final Schema schema;

  SmallTrees(Schema schema) {
    this.schema = schema;
  }

  /** See {@link Codec#smallBytes}. */
  int bytes(@Nullable Object value, Style style, @Nullable Numbering seen) {
    if (value == null) {
      return 1;
    } else if (value instanceof JobRecord record) {
      return recordBytes(record, style, seen);
    }
    int bytes = Traits.boxBytes(value);
    return bytes > 0 ? bytes : otherBytes(value, style, seen);
  }

  private int recordBytes(JobRecord record, Style style, @Nullable Numbering outer) {
    JobType type = schema.typeOf(record);
    // A task cannot ask whether it is another.
    if ((type.hasConstants && schema.constants.numberOf(record) >= 0)
        || (type.equalsOnlyItself && (outer != null || style != Style.TASK))
        || !isNew(record, outer)) {
      return -1;
    }
    int bytes = type.fixedBytes(style);
    int[] varying = type.varying(style);
    if (varying.length == 0) {
      return bytes;
    }
    Numbering seen = outer == null ? new Numbering() : outer;
    @Nullable Object[] fields = record.quarry$fields();
    for (int component : varying) {
      int more = bytes(fields[component], style, seen);
      if (more < 0) {
        return -1;
      }
      bytes += more;
    }
    return bytes;
  }

  private int otherBytes(Object value, Style style, @Nullable Numbering seen) {
    if (value instanceof Enum<?> constant && schema.owns(constant.getDeclaringClass())) {
      return style == Style.TASK
          ? Tag.COMPACT_ENUM_BYTES
          : 3
              + Output.textBytes(constant.getDeclaringClass().getName())
              + Output.textBytes(constant.name());
    } else if (value instanceof String text && text.length() <= MAX_CHARS) {
      if (schema.constants.numberOf(text) >= 0) {
        return Tag.NUMBER_BYTES + (style == Style.TASK ? 0 : 1 + Output.textBytes(text));
      }
      return isNew(text, seen) ? 1 + Output.textBytes(text) : -1;
    } else if (value instanceof Optional<?> optional) {
      if (optional.isEmpty()) {
        return 1;
      }
      Numbering all = seen == null ? new Numbering() : seen;
      boolean isNew = schema.constants.numberOf(optional) < 0 && isNew(optional, all);
      int inner = isNew ? bytes(optional.get(), style, all) : -1;
      return inner < 0 ? -1 : 1 + inner;
    }
    return -1;
  }

  private static boolean isNew(Object object, @Nullable Numbering seen) {
    if (seen == null) {
      return true;
    }
    boolean isNew = seen.size() < MAX_OBJECTS && seen.find(object) < 0;
    seen.add(object);
    return isNew;
  }
}
