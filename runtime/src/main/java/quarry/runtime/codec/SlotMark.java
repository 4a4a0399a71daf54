package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * Precedes a value that several continuations wait for. The task that gave the value did not know
 * that, so each of them {@linkplain Labels labels} its objects as they arrive, and all in the same
 * way. Every waiter holds all of the value.
 */
public final class SlotMark {
  private SlotMark() {}

  /** For the slot with that number among those of a run, whose tasks have that depth. */
  public static Parcel of(int depth, int slot) {
    ByteBuffer bytes = ByteBuffer.allocate(1 + Long.BYTES);
    bytes.put(Tag.SLOT).putLong(Labels.ofSlot(depth, slot));
    return Parcel.of(ByteString.copyFrom(bytes.flip()));
  }
}
