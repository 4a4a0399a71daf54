package quarry.model;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Tells in one pass whether an encoding of a message is the {@link Canonical} one. */
public final class CanonicalCheck {
  private static final int DELIMITED = 2;
  private static final int MAX_VARINT_BYTES = 10;

  /** What a descriptor says of a field, which it is too slow to ask for each value. */
  private record Field(
      FieldDescriptor.Type type,
      int wireType,
      boolean isPacked,
      boolean repeats,
      boolean keepsDefault,
      long oneofBit,
      @Nullable Descriptor message) {
    static Field of(FieldDescriptor field) {
      OneofDescriptor oneof = field.getRealContainingOneof();
      boolean repeats = field.isRepeated() && !field.isPackable();
      return new Field(
          field.getType(),
          field.isPackable() ? DELIMITED : field.getLiteType().getWireType(),
          field.isPackable(),
          repeats,
          repeats || field.hasPresence(),
          oneof == null ? 0 : 1L << oneof.getIndex(),
          field.getType() == FieldDescriptor.Type.MESSAGE ? field.getMessageType() : null);
    }
  }

  private static final Map<Descriptor, @Nullable Field[]> BY_NUMBER = new ConcurrentHashMap<>();

  private final byte[] bytes;
  private int at;
  private boolean isSound = true;

  private CanonicalCheck(byte[] bytes) {
    this.bytes = bytes;
  }

  /** The bytes must parse as that type. One with a map throws, as in {@link Canonical}. */
  public static boolean passes(Descriptor type, byte[] bytes) {
    CanonicalCheck check = new CanonicalCheck(bytes);
    check.message(type, bytes.length);
    return check.isSound;
  }

  private static @Nullable Field[] byNumber(Descriptor type) {
    var lastFirst = Canonical.lastFirst(type);
    var fields = new Field[lastFirst.isEmpty() ? 0 : lastFirst.getFirst().getNumber() + 1];
    lastFirst.forEach(field -> fields[field.getNumber()] = Field.of(field));
    return fields;
  }

  private void message(Descriptor type, int end) {
    @Nullable Field[] fields = BY_NUMBER.computeIfAbsent(type, CanonicalCheck::byNumber);
    long previous = 0;
    long oneofs = 0;
    while (isSound && at < end) {
      long tag = varint();
      long number = tag >>> 3;
      Field field = number < fields.length ? fields[(int) number] : null;
      if (field == null || field.wireType != (tag & 7)) {
        isSound = false;
        return;
      }
      isSound &= number > previous || (number == previous && field.repeats);
      isSound &= (oneofs & field.oneofBit) == 0;
      previous = number;
      oneofs |= field.oneofBit;
      long value = field.wireType == DELIMITED ? delimited(field) : number(field.type);
      isSound &= value != 0 || field.keepsDefault;
    }
  }

  /** Gives its length. */
  private int delimited(Field field) {
    long length = varint();
    isSound &= length == (int) length;
    int end = at + (int) length;
    if (field.message != null) {
      message(field.message, end);
    }
    while (field.isPacked && at < end) {
      long _ = number(field.type);
    }
    at = end;
    return (int) length;
  }

  /** Gives zero for the default. */
  private long number(FieldDescriptor.Type type) {
    long value =
        switch (type) {
          case FIXED32, SFIXED32, FLOAT -> fixed(Integer.BYTES);
          case FIXED64, SFIXED64, DOUBLE -> fixed(Long.BYTES);
          default -> varint();
        };
    isSound &=
        switch (type) {
          case BOOL -> value >>> 1 == 0;
          case ENUM, INT32 -> value == (int) value;
          case UINT32, SINT32 -> value >>> Integer.SIZE == 0;
          default -> true;
        };
    return value;
  }

  private long fixed(int length) {
    long bits = 0;
    for (int i = 0; i < length; i++) {
      bits |= bytes[at++];
    }
    return bits;
  }

  private long varint() {
    long value = 0;
    int length = 0;
    byte last;
    do {
      last = bytes[at++];
      value |= (last & 0x7fL) << (7 * length++);
    } while (last < 0 && length < MAX_VARINT_BYTES);
    isSound &= length == 1 || (length < MAX_VARINT_BYTES ? last != 0 : last == 1);
    return value;
  }
}
