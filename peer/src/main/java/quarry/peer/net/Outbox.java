package quarry.peer.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Network;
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
  private final Queue<Packets> large = new ArrayDeque<>(1);
  private final Queue<Packets> bulk = new ArrayDeque<>(1);

  Outbox(Room shared) {
    room = shared.share();
  }

  /** False if there is no room. */
  boolean add(Frame frame) {
    int bytes = frame.getSerializedSize();
    return room.take(bytes)
        && (bytes > Network.BULK_BYTES
            ? bulk.add(Packets.offHeap(frame))
            : (Packets.isSmall(bytes) ? small : large).add(new Packets(frame)));
  }

  @Nullable ByteBuf nextPacket() {
    Queue<Packets> queue = small.isEmpty() ? nextLarge() : small;
    Packets frame = queue.peek();
    if (frame == null) {
      return null;
    }
    ByteBuf packet =
        Packets.isSmall(frame.frameBytes())
            ? Unpooled.wrappedBuffer(glossary.abridge(frame.next()))
            : frame.nextOffHeap();
    if (!frame.hasNext()) {
      free(queue.remove());
    }
    return packet;
  }

  boolean hasLarge() {
    return !large.isEmpty() || !bulk.isEmpty();
  }

  boolean isEmpty() {
    return small.isEmpty() && !hasLarge();
  }

  void clear() {
    for (Queue<Packets> queue : List.of(small, large, bulk)) {
      queue.forEach(this::free);
      queue.clear();
    }
  }

  /** A large frame cannot begin inside another. */
  private Queue<Packets> nextLarge() {
    return large.isEmpty() || (!bulk.isEmpty() && bulk.element().isStarted()) ? bulk : large;
  }

  private void free(Packets frame) {
    room.giveBack(frame.frameBytes());
    frame.release();
  }
}
