package quarry.peer.net;

import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import quarry.wire.Frame;

/**
 * A large frame that waits in a link, as the {@link Packets} that TLS will take. They lie outside
 * the heap, where they would be promoted, and each byte is copied once on its way there.
 */
final class LargeFrame extends OutputStream {
  final int bytes;
  final boolean hasEchoes;
  private final Deque<ByteBuf> packets = new ArrayDeque<>();
  private int unwrittenBytes;
  private boolean started;

  LargeFrame(Frame frame) {
    bytes = frame.getSerializedSize();
    hasEchoes = Packets.hasEchoes(frame);
    unwrittenBytes = bytes;
    add(Packets.START, Integer.BYTES).writeInt(bytes);
    try {
      CodedOutputStream out = CodedOutputStream.newInstance(this);
      frame.writeTo(out);
      out.flush();
    } catch (IOException e) {
      throw new AssertionError("memory takes every write", e);
    }
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public void write(byte[] array, int from, int length) {
    for (int done = 0; done < length; ) {
      ByteBuf packet =
          packets.getLast().isWritable()
              ? packets.getLast()
              : add(Packets.PART, Math.min(Packets.MAX_BODY_BYTES, unwrittenBytes));
      int count = Math.min(length - done, packet.writableBytes());
      packet.writeBytes(array, from + done, count);
      done += count;
      unwrittenBytes -= count;
    }
  }

  boolean isStarted() {
    return started;
  }

  boolean hasNext() {
    return !packets.isEmpty();
  }

  /** The caller releases it. */
  ByteBuf next() {
    started = true;
    return packets.remove();
  }

  /** Frees the packets that were not taken. */
  @Override
  public void close() {
    packets.forEach(ByteBuf::release);
    packets.clear();
  }

  private ByteBuf add(int kind, int bodyBytes) {
    int size = Packets.HEADER_BYTES + bodyBytes;
    packets.add(ByteBufAllocator.DEFAULT.directBuffer(size, size).writeInt(kind << 24 | bodyBytes));
    return packets.getLast();
  }
}
