package quarry.peer.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Heap;
import quarry.core.transport.Echoes;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.Frame;

/** Puts {@link Packets} together again. Throws {@link Malformed} as soon as a limit is broken. */
final class FrameDecoder {
  /** Gathers the parts of one large frame. */
  interface Room {
    void add(ByteBuffer part);

    int size();

    /** The whole frame, which is valid until {@link #release}. */
    ByteString bytes();

    void release();
  }

  private record HeapRoom(ByteBuffer frame) implements Room {
    @Override
    public void add(ByteBuffer part) {
      frame.put(part);
    }

    @Override
    public int size() {
      return frame.position();
    }

    @Override
    public ByteString bytes() {
      return UnsafeByteOperations.unsafeWrap(frame.slice(0, size()));
    }

    @Override
    public void release() {}
  }

  /** Ends the parsing of a frame before any of its objects is made. */
  private static final class NoRoom extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** A part of a payload is no larger, so transfers go on while graphs wait. */
  private static final long LITTLE_BYTES = (1 << 20) + (64 << 10);

  private final IntFunction<Room> rooms;
  private final Glossary glossary = new Glossary();
  private @Nullable Budget budget;
  private Heap heap = Heap.ENDLESS;
  private @Nullable Room parts;
  private int missingBytes;
  private boolean skipping;
  private boolean forClient;
  private long latestWeight;

  /** {@code rooms} makes room for a large frame of a given length. */
  FrameDecoder(IntFunction<Room> rooms) {
    this.rooms = rooms;
  }

  static FrameDecoder forClient() {
    FrameDecoder decoder = new FrameDecoder(bytes -> new HeapRoom(ByteBuffer.allocate(bytes)));
    decoder.forClient = true;
    return decoder;
  }

  /** Until this call only small frames pass, so a stranger can hold no memory. */
  void allowLargeFrames(Budget budget) {
    this.budget = budget;
  }

  void limitBy(Heap heap) {
    this.heap = heap;
  }

  /** The length of the body that follows the header. */
  static int bodyBytes(int header) {
    int length = header & 0xffffff;
    Malformed.unless(header >>> 24 < 2 * Packets.SHORTENED, "a packet is of no known kind");
    Malformed.unless(length <= Packets.MAX_BODY_BYTES, "a packet is too long");
    return length;
  }

  /** The frame that this packet completes, if any. A large frame that finds no room is skipped. */
  @Nullable Frame accept(int header, ByteBuffer sent) {
    boolean isShortened = header >>> 24 >= Packets.SHORTENED;
    Malformed.unless(!isShortened || budget != null, "a shortened packet came before the hello");
    ByteBuffer body = isShortened ? Echoes.restore(sent, Packets.MAX_BODY_BYTES) : sent;
    try {
      return switch ((header >>> 24) % Packets.SHORTENED) {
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
      budget.giveBack(parts.size());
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
      parts = rooms.apply(length + missingBytes);
    }
    parts.add(body);
    if (missingBytes > 0) {
      return null;
    }
    try {
      return parse(parts.bytes());
    } catch (NoRoom full) {
      skipping = true;
      return null;
    } finally {
      release();
    }
  }

  private Frame parse(ByteString bytes) throws InvalidProtocolBufferException {
    return forClient
        ? Incoming.parseAsClient(Frame.parser(), bytes)
        : Incoming.parse(Frame.parser(), bytes, weight -> admit(bytes.size(), weight));
  }

  private void admit(int frameBytes, long weight) {
    latestWeight = weight;
    long bytes = frameBytes + weight;
    if (parts != null
        && missingBytes == 0
        && !heap.hasRoom(bytes > LITTLE_BYTES ? Heap.Use.LARGE_MESSAGE : Heap.Use.LITTLE, bytes)) {
      throw new NoRoom();
    }
  }
}
