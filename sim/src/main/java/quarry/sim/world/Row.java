package quarry.sim.world;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import quarry.core.kernel.Heap;

/**
 * A value on a simulated disk. Most are messages, and many disks store the same large fields beside
 * a date of their own: the homes a ledger, and every peer each specimen. Those are kept once.
 */
final class Row {
  /** Sharing a shorter field costs about as much as it saves. */
  private static final int LEAST_BYTES = 256;

  /** With a hash that is quicker than a {@link ByteString}'s. */
  private static final class Piece {
    final byte[] bytes;

    Piece(ByteString value, int from, int to) {
      bytes = value.substring(from, to).toByteArray();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Piece that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
      CRC32C sum = new CRC32C();
      sum.update(bytes);
      return (int) sum.getValue();
    }
  }

  final int size;
  private final Piece[] pieces;

  Row(ByteString value, Heap heap) {
    size = value.size();
    List<Piece> found = new ArrayList<>(2);
    int done = 0;
    CodedInputStream in = value.newCodedInput();
    for (int from = 0, to; (to = endOfField(in)) > from; from = to) {
      if (to - from >= LEAST_BYTES) {
        if (from > done) {
          found.add(heap.shared(new Piece(value, done, from)));
        }
        found.add(heap.shared(new Piece(value, from, to)));
        done = to;
      }
    }
    if (done < size) {
      found.add(new Piece(value, done, size));
    }
    pieces = found.toArray(Piece[]::new);
  }

  /** Negative at the end, and in what is no message. */
  private static int endOfField(CodedInputStream in) {
    try {
      int tag = in.readTag();
      return tag != 0 && in.skipField(tag) ? in.getTotalBytesRead() : -1;
    } catch (IOException e) {
      return -1;
    }
  }

  ByteString value() {
    if (pieces.length == 1) {
      return UnsafeByteOperations.unsafeWrap(pieces[0].bytes);
    }
    byte[] whole = new byte[size];
    int at = 0;
    for (Piece piece : pieces) {
      System.arraycopy(piece.bytes, 0, whole, at, piece.bytes.length);
      at += piece.bytes.length;
    }
    return UnsafeByteOperations.unsafeWrap(whole);
  }
}
