package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.reflect.Array;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.model.Piece;
import quarry.model.Values;

/** Writes the scalar parts of the encoding into a growing, bounded buffer. */
final class Output {
  private ByteBuffer buffer = ByteBuffer.allocate(64);
  private List<Parcel.Gap> gaps = List.of();
  private List<Parcel.Span> spans = List.of();
  private long gapBytes;

  static int textBytes(String text) {
    int bytes = 1;
    for (int i = 0; i < text.length(); i++) {
      bytes += Tag.charBytes(text.charAt(i));
    }
    return bytes;
  }

  /** The buffer, with room for that many more bytes. */
  ByteBuffer room(long bytes) {
    if (bytes > buffer.remaining()) {
      long needed = buffer.position() + bytes;
      Sizes.mustFit(needed + gapBytes);
      int capacity = (int) Math.min(Values.MAX_BYTES, Math.max(needed, 2L * buffer.capacity()));
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }

  ByteBuffer tag(byte tag, long bytesAfter) {
    return room(1 + bytesAfter).put(tag);
  }

  int size() {
    return buffer.position();
  }

  /** The size of the whole encoding so far. */
  long wholeSize() {
    return size() + gapBytes;
  }

  /** A value has ended that began at those two sizes. */
  void ended(int from, long wholeFrom) {
    if (wholeSize() - wholeFrom > Piece.LOOSE_BYTES) {
      if (spans.isEmpty()) {
        spans = new ArrayList<>();
      }
      boolean isTable = buffer.get(from) == Tag.TABLE;
      spans.add(new Parcel.Span(from, size(), isTable ? Table.LITERAL_BYTES : Piece.LOOSE_BYTES));
    }
  }

  void text(String text) {
    ByteBuffer out = room(text.length() > Values.MAX_BYTES ? text.length() : textBytes(text));
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      switch (Tag.charBytes(c)) {
        case 1 -> out.put((byte) c);
        case 2 -> out.put((byte) (0xC0 | (c >> 6))).put(sixBits(c));
        default -> out.put((byte) (0xE0 | (c >> 12))).put(sixBits(c >> 6)).put(sixBits(c));
      }
    }
    out.put((byte) 0);
  }

  private static byte sixBits(int bits) {
    return (byte) (0x80 | (bits & 0x3F));
  }

  void bigInteger(BigInteger number) {
    int length = number.bitLength() / 8 + 1;
    room(4L + length)
        .putInt((number.signum() < 0 ? -length : length) ^ Integer.MIN_VALUE)
        .put(number.toByteArray());
  }

  /** With {@code bulks}, the elements of a large array are left out. */
  void primitives(Object array, @Nullable BulkCache bulks) {
    long bytes = Bulk.bytesOf(array);
    tag(Tag.PRIMITIVE_ARRAY, 5)
        .put((byte) Tag.PRIMITIVES.indexOf(array.getClass().getComponentType()))
        .putInt(Array.getLength(array));
    if (bulks == null || bytes < Bulk.MIN_BYTES) {
      Elements.write(array, 0, Array.getLength(array), room(bytes));
      return;
    }
    leaveOut(size(), bytes, () -> bulks.bulkOf(array));
  }

  void crate(Bulk crate) {
    int bytes = Array.getLength(crate.array);
    room(2 * Integer.BYTES).putInt(Tag.CRATE_COUNT).putInt(bytes);
    leaveOut(size(), bytes, () -> crate);
  }

  /** The elements of a bulk, of that size, belong there. No later gap has been left yet. */
  void leaveOut(int at, long bytes, Supplier<Bulk> bulk) {
    gapBytes += bytes;
    Sizes.mustFit(wholeSize());
    if (gaps.isEmpty()) {
      gaps = new ArrayList<>();
    }
    gaps.add(new Parcel.Gap(at, bulk.get().pieces()));
  }

  byte[] toBytes() {
    return Arrays.copyOf(buffer.array(), size());
  }

  Parcel toParcel(@Nullable Class<?> type) {
    Sizes.mustFit(wholeSize());
    ByteString frame = UnsafeByteOperations.unsafeWrap(buffer.array(), 0, size());
    return new Parcel(new Parcel.Frame(frame, gaps), spans, (int) wholeSize(), type);
  }
}
