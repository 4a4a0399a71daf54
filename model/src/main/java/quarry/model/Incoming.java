package quarry.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.function.LongConsumer;

/**
 * The one way in which bytes from another machine become a message. It keeps only the fields that
 * this release knows. No signature or check covers the others, so they could nest, swell or mean
 * something to a later release, and then break each link over which an honest peer passed them on.
 * A signed body grows through its {@code additions}, which are plain bytes to this release.
 */
public final class Incoming {
  /** Above what honest peers send. Only a job's progress can nest without end. */
  private static final int MAX_DEPTH = 32;

  /** Room for the objects of several graphs of the largest size, and an eighth of a peer's heap. */
  private static final long MAX_OBJECT_BYTES = 128 << 20;

  private Incoming() {}

  public static <T extends Message> T parse(Parser<T> parser, ByteString bytes)
      throws InvalidProtocolBufferException {
    return parse(parser, bytes, _ -> {});
  }

  /**
   * Also tells the {@link Weight} of the objects that it makes, which the sender should pay for.
   */
  public static <T extends Message> T parse(Parser<T> parser, ByteString bytes, LongConsumer cost)
      throws InvalidProtocolBufferException {
    return parse(parser, bytes, MAX_DEPTH, cost);
  }

  /** For a client, which passes nothing on: it leaves room for a gateway's wrapping. */
  public static <T extends Message> T parseAsClient(Parser<T> parser, ByteString bytes)
      throws InvalidProtocolBufferException {
    return parse(parser, bytes, 2 * MAX_DEPTH, _ -> {});
  }

  private static <T extends Message> T parse(
      Parser<T> parser, ByteString bytes, int maxDepth, LongConsumer cost)
      throws InvalidProtocolBufferException {
    Descriptor type = parser.parseFrom(ByteString.EMPTY).getDescriptorForType();
    cost.accept(Weight.ofObjects(type, bytes, maxDepth, MAX_OBJECT_BYTES));
    CodedInputStream in = bytes.newCodedInput();
    in.setRecursionLimit(maxDepth);
    T message = DiscardUnknownFieldsParser.wrap(parser).parseFrom(in);
    in.checkLastTagWas(0);
    return message;
  }
}
