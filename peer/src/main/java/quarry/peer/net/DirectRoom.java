package quarry.peer.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import quarry.model.PayloadHash;

/** Keeps a large frame's parts off the heap. In it they would be promoted while they wait. */
final class DirectRoom implements FrameDecoder.Room {
  /** Room for a chunk of a payload and its wrapping. A longer frame's room grows as it comes. */
  private static final int FIRST_ROOM_BYTES = PayloadHash.CHUNK_BYTES + Packets.MAX_BODY_BYTES;

  /** Room for one request of an upload. */
  private static final int MAX_SCRATCH_BYTES = PayloadHash.MAX_UNSPLIT_BYTES + FIRST_ROOM_BYTES;

  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[FIRST_ROOM_BYTES]);

  private final ByteBuf frame;

  DirectRoom(int frameBytes) {
    frame =
        ByteBufAllocator.DEFAULT.directBuffer(Math.min(frameBytes, FIRST_ROOM_BYTES), frameBytes);
  }

  @Override
  public void add(ByteBuffer part) {
    frame.writeBytes(part);
  }

  @Override
  public int size() {
    return frame.readableBytes();
  }

  /** Protobuf parses only arrays, and copies out what it keeps. So one array serves for all. */
  @Override
  public ByteString bytes() {
    int size = size();
    if (frame.hasArray() || size > MAX_SCRATCH_BYTES) {
      return UnsafeByteOperations.unsafeWrap(frame.nioBuffer());
    } else if (size > SCRATCH.get().length) {
      SCRATCH.set(new byte[MAX_SCRATCH_BYTES]);
    }
    frame.getBytes(0, SCRATCH.get(), 0, size);
    return UnsafeByteOperations.unsafeWrap(SCRATCH.get(), 0, size);
  }

  @Override
  public void release() {
    frame.release();
  }
}
