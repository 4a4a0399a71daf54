package quarry.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * About how much heap a message takes. Its length is no guide: two bytes can stand for an object of
 * two hundred.
 */
public final class Weight {
  private static final int OBJECT_BYTES = 24;
  private static final int FIELD_BYTES = 6;
  private static final int TEXT_BYTES = 40;
  private static final int LIST_BYTES = 72;
  private static final int NUMBER_BYTES = 12;

  /** A type's fields by number. Asking its descriptor each time took longer than the reading. */
  private static final class Layout {
    private static final Map<Descriptor, Layout> ALL = new ConcurrentHashMap<>();

    final int objectBytes;
    final @Nullable Field[] fields;

    private Layout(Descriptor type) {
      objectBytes = OBJECT_BYTES + FIELD_BYTES * type.getFieldCount();
      int last = type.getFields().stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0);
      fields = new Field[last + 1];
      for (FieldDescriptor field : type.getFields()) {
        fields[field.getNumber()] = new Field(field);
      }
    }

    static Layout of(Descriptor type) {
      return ALL.computeIfAbsent(type, Layout::new);
    }
  }

  private static final class Field {
    final FieldDescriptor descriptor;
    final boolean isRepeated;
    final boolean isMessage;

    /** The least that one of its numbers takes in a packed run, or 0 if it has none. */
    final int packedBytes;

    /** Found at first use, since a type may hold itself. */
    private @Nullable Layout layout;

    Field(FieldDescriptor descriptor) {
      this.descriptor = descriptor;
      isRepeated = descriptor.isRepeated();
      isMessage = descriptor.getType() == FieldDescriptor.Type.MESSAGE;
      packedBytes = descriptor.isPackable() ? leastBytesOf(descriptor) : 0;
    }

    Layout layout() {
      Layout known = layout;
      if (known == null) {
        known = Layout.of(descriptor.getMessageType());
        layout = known;
      }
      return known;
    }
  }

  private final CodedInputStream in;
  private final long limitBytes;
  private long bytes;

  private Weight(ByteString encoded, long limitBytes) {
    in = encoded.newCodedInput();
    this.limitBytes = limitBytes;
  }

  /** What to charge for keeping another member's message. It takes a copy of it to find out. */
  public static long of(Message message) {
    ByteString encoded = message.toByteString();
    try {
      return encoded.size()
          + ofObjects(message.getDescriptorForType(), encoded, Integer.MAX_VALUE, Long.MAX_VALUE);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("a message's own bytes are sound", e);
    }
  }

  /** What parsing would take beside the bytes themselves. It makes none of the objects. */
  static long ofObjects(Descriptor type, ByteString encoded, int maxDepth, long limitBytes)
      throws InvalidProtocolBufferException {
    Weight weight = new Weight(encoded, limitBytes);
    weight.in.setRecursionLimit(maxDepth);
    try {
      weight.addMessage(Layout.of(type), maxDepth);
    } catch (IOException e) {
      throw new InvalidProtocolBufferException(e);
    }
    return weight.bytes;
  }

  private void addMessage(Layout layout, int levelsLeft) throws IOException {
    if (levelsLeft < 0) {
      throw new IOException("it is nested too deeply");
    }
    add(layout.objectBytes);
    for (int last = 0, tag; (tag = in.readTag()) != 0; last = tag) {
      int number = WireFormat.getTagFieldNumber(tag);
      Field field = number < layout.fields.length ? layout.fields[number] : null;
      if (field != null && field.isRepeated && tag != last) {
        add(LIST_BYTES);
      }
      if (field == null || WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        add(field != null && field.isRepeated ? NUMBER_BYTES : 0);
        in.skipField(tag);
      } else if (field.isMessage) {
        int outer = in.pushLimit(in.readRawVarint32());
        addMessage(field.layout(), levelsLeft - 1);
        in.popLimit(outer);
      } else {
        int length = in.readRawVarint32();
        in.skipRawBytes(length);
        add(field.packedBytes > 0 ? (long) NUMBER_BYTES * length / field.packedBytes : TEXT_BYTES);
      }
    }
  }

  private static int leastBytesOf(FieldDescriptor number) {
    return switch (number.getLiteType().getWireType()) {
      case WireFormat.WIRETYPE_FIXED64 -> Long.BYTES;
      case WireFormat.WIRETYPE_FIXED32 -> Integer.BYTES;
      default -> 1;
    };
  }

  private void add(long more) throws IOException {
    bytes += more;
    if (bytes > limitBytes) {
      throw new IOException("it has too many parts");
    }
  }
}
