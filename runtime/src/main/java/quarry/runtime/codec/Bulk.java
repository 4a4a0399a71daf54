package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A large array of primitives as it was when it was packed. Nothing ever writes to it, so any
 * number of {@link Parcel parcels} hold one, and code that only reads such arrays gets it as it is.
 */
final class Bulk {
  /** Copying a smaller array costs about as much as keeping track of it. */
  static final int MIN_BYTES = 1024;

  final Object array;
  private @Nullable ByteString bytes;

  Bulk(Object original) {
    array = copyOf(original);
  }

  static long bytesOf(Object array) {
    return (long) Array.getLength(array) * Tag.width(array.getClass().getComponentType());
  }

  @SuppressWarnings("SuspiciousSystemArraycopy")
  static Object copyOf(Object array) {
    int length = Array.getLength(array);
    Object copy = Array.newInstance(array.getClass().getComponentType(), length);
    System.arraycopy(array, 0, copy, 0, length);
    return copy;
  }

  /** The elements, encoded. */
  ByteString bytes() {
    if (bytes == null) {
      ByteBuffer buffer = ByteBuffer.allocate((int) bytesOf(array));
      Output.elements(array, buffer);
      bytes = UnsafeByteOperations.unsafeWrap(buffer.array());
    }
    return bytes;
  }
}
