package quarry.runtime.sandbox;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Tells {@link WrittenElements} what a buffer's methods do to the array behind it. */
@SuppressWarnings("ByteBufferBackingArray") // The offset is added.
public final class WrittenBytes {
  private WrittenBytes() {}

  /** For rewritten code: follows a get or a put of so many bytes. */
  public static void used(ByteBuffer buffer, int index, int bytes, boolean wrote) {
    if (buffer.hasArray()) {
      int from = buffer.arrayOffset() + index;
      if (wrote) {
        WrittenElements.writingRange(buffer.array(), from, from + bytes);
      } else {
        WrittenElements.readingRange(buffer.array(), from, from + bytes);
      }
    }
  }

  /** For rewritten code: follows one that has moved the position on. */
  public static void moved(ByteBuffer buffer, int from, boolean wrote) {
    used(buffer, from, buffer.position() - from, wrote);
  }

  /** For rewritten code: precedes a call that takes the buffer as an argument. */
  public static void readingRemaining(@Nullable ByteBuffer buffer) {
    if (buffer != null) {
      used(buffer, buffer.position(), buffer.remaining(), false);
    }
  }

  /** For rewritten code: precedes any other method of the buffer's. */
  public static void readingAll(ByteBuffer buffer) {
    used(buffer, 0, buffer.limit(), false);
  }
}
