package quarry.peer.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.IntFunction;
import quarry.core.kernel.Network;
import quarry.core.transport.LinkRules;
import quarry.wire.Frame;

/**
 * A frame cut into packets, each a byte of kind, three of length, and a body. A small frame is one
 * packet. A large one is a run of parts, between which small frames may pass.
 */
final class Packets implements Iterator<ByteBuffer> {
  static final int WHOLE = 0;

  /** Its body is the length of the large frame that follows, in four bytes. */
  static final int START = 1;

  static final int PART = 2;

  /** A whole frame, as a {@link Glossary} has shortened it. */
  static final int ABRIDGED = 3;

  static final int HEADER_BYTES = LinkRules.PACKET_HEADER_BYTES;

  static final int MAX_BODY_BYTES = LinkRules.PACKET_BYTES - HEADER_BYTES;

  static final int MAX_FRAME_BYTES = Network.MAX_MESSAGE_BYTES + 4096;

  private final ByteString bytes;
  private final Runnable release;
  private boolean started;
  private int sent;

  Packets(Frame frame) {
    this(UnsafeByteOperations.unsafeWrap(frame.toByteArray()), () -> {});
  }

  private Packets(ByteString bytes, Runnable release) {
    this.bytes = bytes;
    this.release = release;
  }

  /** For bulk, which would be promoted if it waited in the heap. It must be released. */
  static Packets offHeap(Frame frame) {
    int size = frame.getSerializedSize();
    ByteBuf pooled = ByteBufAllocator.DEFAULT.directBuffer(size);
    try {
      frame.writeTo(CodedOutputStream.newInstance(pooled.nioBuffer(0, size)));
    } catch (IOException e) {
      throw new AssertionError("a frame has the size that it states", e);
    }
    return new Packets(UnsafeByteOperations.unsafeWrap(pooled.nioBuffer(0, size)), pooled::release);
  }

  void release() {
    release.run();
  }

  boolean isStarted() {
    return started;
  }

  static boolean isSmall(int frameBytes) {
    return frameBytes <= MAX_BODY_BYTES;
  }

  int frameBytes() {
    return bytes.size();
  }

  @Override
  public boolean hasNext() {
    return !started || sent < bytes.size();
  }

  @Override
  public ByteBuffer next() {
    return next(ByteBuffer::allocate);
  }

  /** For a part of a large frame, which waits in its link. The caller releases it. */
  ByteBuf nextOffHeap() {
    ByteBuf room = ByteBufAllocator.DEFAULT.directBuffer(HEADER_BYTES + MAX_BODY_BYTES);
    return room.writerIndex(next(size -> room.nioBuffer(0, size)).remaining());
  }

  private ByteBuffer next(IntFunction<ByteBuffer> room) {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    boolean first = !started;
    started = true;
    if (first && !isSmall(bytes.size())) {
      return packet(room, START, Integer.BYTES).putInt(bytes.size()).flip();
    }
    int length = Math.min(MAX_BODY_BYTES, bytes.size() - sent);
    ByteBuffer packet = packet(room, first ? WHOLE : PART, length);
    bytes.substring(sent, sent + length).copyTo(packet);
    sent += length;
    return packet.flip();
  }

  private static ByteBuffer packet(IntFunction<ByteBuffer> room, int kind, int length) {
    return room.apply(HEADER_BYTES + length).putInt(kind << 24 | length);
  }
}
