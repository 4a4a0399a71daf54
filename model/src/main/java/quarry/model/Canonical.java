package quarry.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The one encoding of a message that is hashed or signed. Protobuf has many, and does not promise
 * to keep to one, so this follows from the fields' values alone: the known fields that are set, by
 * rising number, with the shortest varints, and with repeated numbers packed. Stored signatures
 * cover these bytes, so they never change. See journal/canonical-encoding.md.
 */
public final class Canonical {
  private static final int VARINT = 0;
  private static final int EIGHT_BYTES = 1;
  private static final int DELIMITED = 2;
  private static final int FOUR_BYTES = 5;

  private static final Map<Descriptor, List<FieldDescriptor>> LAST_FIRST =
      new ConcurrentHashMap<>();

  /** Filled from the end, so that each length is known before its place is reached. */
  private byte[] buffer;

  private int size;

  private Canonical(int expectedBytes) {
    buffer = new byte[expectedBytes];
  }

  /** Throws {@link IllegalArgumentException} for a message with a map, which has no order. */
  public static ByteString bytesOf(Message message) {
    byte[] encoded = message.toByteArray();
    return CanonicalCheck.passes(message.getDescriptorForType(), encoded)
        ? UnsafeByteOperations.unsafeWrap(encoded)
        : fromFields(message);
  }

  /** The same without the library's encoder. It reflects, and is slow for a large graph. */
  public static ByteString fromFields(Message message) {
    Canonical out = new Canonical(message.getSerializedSize());
    out.message(message);
    return UnsafeByteOperations.unsafeWrap(out.buffer, out.buffer.length - out.size, out.size);
  }

  static List<FieldDescriptor> lastFirst(Descriptor type) {
    if (type.getFields().stream().anyMatch(FieldDescriptor::isMapField)) {
      throw new IllegalArgumentException(type.getName() + " has a map, and cannot be hashed");
    }
    return type.getFields().stream()
        .sorted(Comparator.comparingInt(FieldDescriptor::getNumber).reversed())
        .toList();
  }

  private void message(Message message) {
    for (FieldDescriptor field :
        LAST_FIRST.computeIfAbsent(message.getDescriptorForType(), Canonical::lastFirst)) {
      if (field.isRepeated()) {
        repeated(field, (List<?>) message.getField(field));
      } else if (message.hasField(field)) {
        tag(field, value(field, message.getField(field)));
      }
    }
  }

  private void repeated(FieldDescriptor field, List<?> values) {
    int before = size;
    for (int i = values.size() - 1; i >= 0; i--) {
      int wireType = value(field, values.get(i));
      if (wireType == DELIMITED) {
        tag(field, wireType);
      } else if (i == 0) {
        tag(field, lengthSince(before));
      }
    }
  }

  /** Returns its wire type. */
  private int value(FieldDescriptor field, Object value) {
    int before = size;
    return switch (field.getType()) {
      case BOOL -> varint((Boolean) value ? 1 : 0);
      case ENUM -> varint(((EnumValueDescriptor) value).getNumber());
      case INT32, INT64, UINT64 -> varint(((Number) value).longValue());
      case UINT32 -> varint(Integer.toUnsignedLong((Integer) value));
      case SINT32, SINT64 -> varint(zigZag(((Number) value).longValue()));
      case FIXED32, SFIXED32 -> fixed((Integer) value, Integer.BYTES);
      case FIXED64, SFIXED64 -> fixed((Long) value, Long.BYTES);
      case FLOAT -> fixed(Float.floatToRawIntBits((Float) value), Integer.BYTES);
      case DOUBLE -> fixed(Double.doubleToRawLongBits((Double) value), Long.BYTES);
      case STRING ->
          bytes(UnsafeByteOperations.unsafeWrap(((String) value).getBytes(StandardCharsets.UTF_8)));
      case BYTES -> bytes((ByteString) value);
      case MESSAGE -> {
        message((Message) value);
        yield lengthSince(before);
      }
      case GROUP -> throw new IllegalArgumentException(field.getName() + " is a group");
    };
  }

  private static long zigZag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  private void tag(FieldDescriptor field, int wireType) {
    varint((long) field.getNumber() << 3 | wireType);
  }

  private int bytes(ByteString bytes) {
    int before = size;
    int at = reserve(bytes.size());
    bytes.copyTo(buffer, at);
    return lengthSince(before);
  }

  private int lengthSince(int before) {
    varint(size - before);
    return DELIMITED;
  }

  private int varint(long value) {
    int length = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
    int at = reserve(length);
    for (int i = 0; i < length; i++) {
      buffer[at + i] = (byte) ((value >>> (7 * i) & 0x7f) | (i + 1 < length ? 0x80 : 0));
    }
    return VARINT;
  }

  private int fixed(long value, int length) {
    int at = reserve(length);
    for (int i = 0; i < length; i++) {
      buffer[at + i] = (byte) (value >>> (8 * i));
    }
    return length == Long.BYTES ? EIGHT_BYTES : FOUR_BYTES;
  }

  /** Gives the place of so many more bytes, before those that are there. */
  private int reserve(int more) {
    if (more > buffer.length - size) {
      byte[] larger = new byte[Math.addExact(size, Math.max(size, more))];
      System.arraycopy(buffer, buffer.length - size, larger, larger.length - size, size);
      buffer = larger;
    }
    size += more;
    return buffer.length - size;
  }
}
