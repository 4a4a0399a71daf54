package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.SoftReference;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.model.Piece;
import quarry.wire.Payload;

/**
 * A large array of primitives as it was when it was packed. Nothing ever writes to it, so any
 * number of {@link Parcel parcels} hold one, and code that only reads such arrays gets it as it is.
 */
final class Bulk {
  /** Copying a smaller array costs about as much as keeping track of it. */
  static final int MIN_BYTES = 1024;

  /** Some of the elements, encoded anew each time that they are read. */
  static final class Share extends Piece {
    private final Bulk bulk;
    private final int at;

    private Share(Bulk bulk, Role role, int at, int size, @Nullable Payload name) {
      super(role, size, () -> bulk.encode(at, size), name);
      this.bulk = bulk;
      this.at = at;
    }

    /** With no copy of the whole, which would soon set off a collection of the arrays. */
    @Override
    public void writeTo(OutputStream out, int blockBytes) throws IOException {
      ByteBuffer block = ByteBuffer.allocate(Math.min(size, blockBytes));
      int width = Tag.width(bulk.element());
      for (int done = 0; done < size; done += blockBytes) {
        int count = Math.min(blockBytes, size - done) / width;
        Elements.write(bulk.array, (at + done) / width, count, block.clear());
        out.write(block.array(), 0, block.position());
      }
    }

    Bulk bulk() {
      return bulk;
    }
  }

  final Object array;

  /** For a crate: what its bytes stand for. */
  volatile SoftReference<@Nullable List<@Nullable Object>> decoded = new SoftReference<>(null);

  private final List<Piece> pieces = new ArrayList<>();

  /** {@code arrivedAs} lends its names, if it is split as this array would be. */
  private Bulk(Object array, List<Piece> arrivedAs) {
    this.array = array;
    int bytes = (int) bytesOf(array);
    int share = Piece.shareOf(bytes);
    Piece.Role role = bytes > Piece.LOOSE_BYTES ? Piece.Role.ELEMENTS : Piece.Role.LITERAL;
    boolean alike = true;
    for (int at = 0, i = 0; at < bytes; at += share, i++) {
      int size = Math.min(share, bytes - at);
      alike &= i < arrivedAs.size() && arrivedAs.get(i).size == size;
      boolean named = alike && arrivedAs.get(i) instanceof PayloadCache.Arrived;
      pieces.add(new Share(this, role, at, size, named ? arrivedAs.get(i).name() : null));
    }
  }

  /** For an array that nobody else has. */
  static Bulk of(Object array) {
    return new Bulk(array, List.of());
  }

  /** The array whose elements are in those pieces. Throws {@link Malformed}. */
  static Bulk in(List<Piece> pieces, Class<?> element, int length) {
    int width = Tag.width(element);
    Malformed.unless(
        pieces.stream().mapToLong(it -> it.size).sum() == (long) length * width
            && pieces.stream().allMatch(it -> it.size % width == 0),
        "an array has other elements than it says");
    return switch (pieces.getFirst()) {
      case Share share -> share.bulk;
      case PayloadCache.Arrived arrived -> arrived.bulk(pieces, element, length);
      default -> decode(pieces, element, length);
    };
  }

  static Bulk decode(List<Piece> pieces, Class<?> element, int length) {
    Object array = Array.newInstance(element, length);
    int width = Tag.width(element);
    int doneBytes = 0;
    for (Piece piece : pieces) {
      int start = doneBytes;
      piece.streamTo((offset, bytes) ->
          Elements.read(bytes, array, (start + offset) / width, bytes.remaining() / width));
      doneBytes += piece.size;
    }
    return new Bulk(array, pieces);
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

  Class<?> element() {
    return array.getClass().getComponentType();
  }

  List<Piece> pieces() {
    return pieces;
  }

  private ByteString encode(int at, int size) {
    ByteBuffer buffer = ByteBuffer.allocate(size);
    int width = Tag.width(element());
    Elements.write(array, at / width, size / width, buffer);
    return UnsafeByteOperations.unsafeWrap(buffer.array());
  }
}
