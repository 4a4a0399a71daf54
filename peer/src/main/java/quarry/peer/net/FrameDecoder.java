package quarry.peer.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.model.PayloadHash;
import quarry.wire.Frame;

/** Puts {@link Packets} together again. Throws {@link Malformed} as soon as a limit is broken. */
final class FrameDecoder {
  /** Room for a chunk of a payload and its wrapping. A longer frame's room grows as it comes. */
  private static final int FIRST_ROOM_BYTES = PayloadHash.CHUNK_BYTES + Packets.MAX_BODY_BYTES;

  /** Room for one request of an upload. */
  private static final int MAX_SCRATCH_BYTES = PayloadHash.MAX_UNSPLIT_BYTES + FIRST_ROOM_BYTES;

  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[FIRST_ROOM_BYTES]);

  private final Glossary glossary = new Glossary();
  private @Nullable Budget budget;
  private @Nullable ByteBuf parts;
  private int missingBytes;
  private boolean skipping;
  private boolean forClient;
  private long latestWeight;

  static FrameDecoder forClient() {
    FrameDecoder decoder = new FrameDecoder();
    decoder.forClient = true;
    return decoder;
  }

  /** Until this call only small frames pass, so a stranger can hold no memory. */
  void allowLargeFrames(Budget budget) {
    this.budget = budget;
  }

  /** The length of the body that follows the header. */
  static int bodyBytes(int header) {
    int length = header & 0xffffff;
    Malformed.unless(header >>> 24 <= Packets.ABRIDGED, "a packet is of no known kind");
    Malformed.unless(length <= Packets.MAX_BODY_BYTES, "a packet is too long");
    return length;
  }

  /** The frame that this packet completes, if any. A large frame that finds no room is skipped. */
  @Nullable Frame accept(int header, ByteBuffer body) {
    try {
      return switch (header >>> 24) {
        case Packets.WHOLE -> parse(UnsafeByteOperations.unsafeWrap(body));
        case Packets.ABRIDGED -> {
          Malformed.unless(budget != null, "an abridged frame came before the hello");
          yield parse(glossary.expand(body));
        }
        case Packets.START -> {
          start(body);
          yield null;
        }
        default -> addPart(body);
      };
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("a frame cannot be parsed");
    }
  }

  /** The heap that the objects of the latest frame take. */
  long latestWeight() {
    return latestWeight;
  }

  /** Whether the latest large frame found no room. */
  boolean isSkipping() {
    return skipping;
  }

  /** How much of a large frame is still to come. */
  int missingBytes() {
    return missingBytes;
  }

  /** Frees the memory of an unfinished frame. */
  void release() {
    if (budget != null && parts != null) {
      budget.giveBack(parts.readableBytes());
      parts.release();
      parts = null;
    }
  }

  private void start(ByteBuffer body) {
    Malformed.unless(budget != null, "a large frame came before the hello");
    Malformed.unless(missingBytes == 0, "a large frame began inside another");
    Malformed.unless(body.remaining() == Integer.BYTES, "a frame's length is not four bytes");
    int length = body.getInt();
    Malformed.unless(length > 0 && length <= Packets.MAX_FRAME_BYTES, "a frame is over 64 MB");
    missingBytes = length;
    skipping = false;
  }

  private @Nullable Frame addPart(ByteBuffer body) throws InvalidProtocolBufferException {
    int length = body.remaining();
    // Only full parts, so that their bookkeeping cannot outweigh the bytes that are counted.
    if (budget == null || length == 0 || length != Math.min(missingBytes, Packets.MAX_BODY_BYTES)) {
      throw new Malformed("a part does not fit its frame");
    }
    missingBytes -= length;
    skipping = skipping || !budget.take(length);
    if (skipping) {
      release();
      return null;
    }
    if (parts == null) {
      parts = roomFor(length + missingBytes);
    }
    parts.writeBytes(body);
    if (missingBytes > 0) {
      return null;
    }
    try {
      return parse(inHeap(parts));
    } finally {
      release();
    }
  }

  /** In a peer's heap the parts would be promoted while they wait for the last one. */
  private ByteBuf roomFor(int frameBytes) {
    return forClient
        ? Unpooled.buffer(frameBytes)
        : ByteBufAllocator.DEFAULT.directBuffer(Math.min(frameBytes, FIRST_ROOM_BYTES), frameBytes);
  }

  /** Protobuf parses only arrays, and copies out what it keeps. So one array serves for all. */
  private static ByteString inHeap(ByteBuf frame) {
    int size = frame.readableBytes();
    if (frame.hasArray() || size > MAX_SCRATCH_BYTES) {
      return UnsafeByteOperations.unsafeWrap(frame.nioBuffer());
    } else if (size > SCRATCH.get().length) {
      SCRATCH.set(new byte[MAX_SCRATCH_BYTES]);
    }
    frame.getBytes(0, SCRATCH.get(), 0, size);
    return UnsafeByteOperations.unsafeWrap(SCRATCH.get(), 0, size);
  }

  private Frame parse(ByteString bytes) throws InvalidProtocolBufferException {
    return forClient
        ? Incoming.parseAsClient(Frame.parser(), bytes)
        : Incoming.parse(Frame.parser(), bytes, weight -> latestWeight = weight);
  }
}
