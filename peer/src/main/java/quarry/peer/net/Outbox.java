package quarry.peer.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Network;
import quarry.core.transport.Echoes;
import quarry.wire.Frame;

/**
 * What waits to go out on one link. Small frames have their own room, and go first. Bulk goes last.
 */
final class Outbox {
  /** The room that all of a peer's outboxes share. */
  record Room(Budget small, Budget large) {
    Room(long bytes) {
      this(new Budget(bytes / 4), new Budget(bytes - bytes / 4));
    }

    /** The most that one slow receiver may take. */
    Room share() {
      return new Room(small.part(4 << 20), large.part(Packets.MAX_FRAME_BYTES + (8 << 20)));
    }

    boolean take(int frameBytes) {
      return frameBytes <= Packets.MAX_FRAME_BYTES
          && (Packets.isSmall(frameBytes) ? small : large).take(frameBytes + OVERHEAD_BYTES);
    }

    void giveBack(int frameBytes) {
      (Packets.isSmall(frameBytes) ? small : large).giveBack(frameBytes + OVERHEAD_BYTES);
    }
  }

  private static final long OVERHEAD_BYTES = 64;

  private final Room room;
  private final Glossary glossary = new Glossary();
  private final Queue<Packets> small = new ArrayDeque<>();
  private final Queue<LargeFrame> large = new ArrayDeque<>(1);
  private final Queue<LargeFrame> bulk = new ArrayDeque<>(1);
  private boolean shortens;

  Outbox(Room shared) {
    room = shared.share();
  }

  /** False if there is no room. */
  boolean add(Frame frame) {
    int bytes = frame.getSerializedSize();
    return room.take(bytes)
        && (Packets.isSmall(bytes)
            ? small.add(new Packets(frame))
            : (bytes > Network.BULK_BYTES ? bulk : large).add(new LargeFrame(frame)));
  }

  @Nullable ByteBuf nextPacket() {
    Packets whole = small.poll();
    if (whole != null) {
      room.giveBack(whole.frameBytes());
      return shortened(Unpooled.wrappedBuffer(glossary.abridge(whole.next())), whole.hasEchoes);
    }
    Queue<LargeFrame> queue = nextLarge();
    LargeFrame frame = queue.peek();
    if (frame == null) {
      return null;
    }
    ByteBuf packet = frame.next();
    if (!frame.hasNext()) {
      free(queue.remove());
    }
    return shortened(packet, frame.hasEchoes);
  }

  /** Only plain packets may precede the hello. */
  void startShortening() {
    shortens = true;
  }

  private ByteBuf shortened(ByteBuf packet, boolean hasEchoes) {
    int bodyBytes = packet.readableBytes() - Packets.HEADER_BYTES;
    ByteBuffer body =
        shortens && hasEchoes
            ? Echoes.shorten(ByteBufUtil.getBytes(packet, Packets.HEADER_BYTES, bodyBytes))
            : null;
    if (body == null) {
      return packet;
    }
    int kind = packet.getByte(0) + Packets.SHORTENED;
    packet.setInt(0, kind << 24 | body.remaining());
    return packet.writerIndex(Packets.HEADER_BYTES).writeBytes(body);
  }

  boolean hasLarge() {
    return !large.isEmpty() || !bulk.isEmpty();
  }

  boolean isEmpty() {
    return small.isEmpty() && !hasLarge();
  }

  void clear() {
    small.forEach(frame -> room.giveBack(frame.frameBytes()));
    small.clear();
    for (Queue<LargeFrame> queue : List.of(large, bulk)) {
      queue.forEach(this::free);
      queue.clear();
    }
  }

  /** A large frame cannot begin inside another. */
  private Queue<LargeFrame> nextLarge() {
    return large.isEmpty() || (!bulk.isEmpty() && bulk.element().isStarted()) ? bulk : large;
  }

  private void free(LargeFrame frame) {
    room.giveBack(frame.bytes);
    frame.close();
  }
}
