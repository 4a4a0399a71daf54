package quarry.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import java.io.IOException;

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
      weight.addMessage(type, maxDepth);
    } catch (IOException e) {
      throw new InvalidProtocolBufferException(e);
    }
    return weight.bytes;
  }

  private void addMessage(Descriptor type, int levelsLeft) throws IOException {
    if (levelsLeft < 0) {
      throw new IOException("it is nested too deeply");
    }
    add(OBJECT_BYTES + FIELD_BYTES * type.getFieldCount());
    for (int last = 0, tag; (tag = in.readTag()) != 0; last = tag) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field != null && field.isRepeated() && tag != last) {
        add(LIST_BYTES);
      }
      if (field == null || WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        add(field != null && field.isRepeated() ? NUMBER_BYTES : 0);
        in.skipField(tag);
      } else if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outer = in.pushLimit(in.readRawVarint32());
        addMessage(field.getMessageType(), levelsLeft - 1);
        in.popLimit(outer);
      } else {
        int length = in.readRawVarint32();
        in.skipRawBytes(length);
        add(field.isPackable() ? (long) NUMBER_BYTES * length / leastBytesOf(field) : TEXT_BYTES);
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
