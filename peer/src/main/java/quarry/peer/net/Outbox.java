package quarry.peer.net;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import quarry.wire.Frame;

/** What waits to go out on one link. Small frames have their own room, and go first. */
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

  Outbox(Room shared) {
    room = shared.share();
  }

  /** False if there is no room. */
  boolean add(Frame frame) {
    int bytes = frame.getSerializedSize();
    return room.take(bytes) && (Packets.isSmall(bytes) ? small : large).add(new Packets(frame));
  }

  @Nullable ByteBuffer nextPacket() {
    Queue<Packets> queue = small.isEmpty() ? large : small;
    Packets frame = queue.peek();
    if (frame == null) {
      return null;
    }
    ByteBuffer packet = frame.next();
    if (!frame.hasNext()) {
      room.giveBack(queue.remove().frameBytes());
    }
    return Packets.isSmall(frame.frameBytes()) ? glossary.abridge(packet) : packet;
  }

  boolean hasLarge() {
    return !large.isEmpty();
  }

  boolean isEmpty() {
    return small.isEmpty() && large.isEmpty();
  }

  void clear() {
    small.forEach(frame -> room.giveBack(frame.frameBytes()));
    large.forEach(frame -> room.giveBack(frame.frameBytes()));
    small.clear();
    large.clear();
  }
}
