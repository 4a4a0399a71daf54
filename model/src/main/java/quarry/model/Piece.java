package quarry.model;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.wire.Payload;

/** A stretch of a {@link Rope}. Its bytes are made or fetched, and hashed, only when asked for. */
public class Piece {
  /** The first byte of each on the wire is its ordinal. */
  public enum Role {
    /** Travels in place. */
    LITERAL,
    /** Travels as a payload. */
    STORED,
    /** A payload with the elements of an array of primitives, or a share of them. */
    ELEMENTS
  }

  /** More bytes than this leave the encoding that holds them. */
  public static final int LOOSE_BYTES = 4096;

  /** Larger things are split, so that one transfer never holds up others for long. */
  public static final int MAX_BYTES = 4 << 20;

  public final Role role;
  public final int size;
  private final Supplier<ByteString> bytes;
  private volatile @Nullable Payload name;

  public Piece(Role role, int size, Supplier<ByteString> bytes, @Nullable Payload name) {
    this.role = role;
    this.size = size;
    this.bytes = bytes;
    this.name = name;
  }

  static Piece literal(ByteString bytes) {
    return new Piece(Role.LITERAL, bytes.size(), () -> bytes, null);
  }

  /** The size of all but the last of the fewest pieces that hold so much, in whole numbers. */
  public static int shareOf(long totalBytes) {
    long pieces = Math.ceilDiv(totalBytes, MAX_BYTES);
    return Long.BYTES * (int) Math.ceilDiv(totalBytes, Long.BYTES * pieces);
  }

  public final boolean isLiteral() {
    return role == Role.LITERAL;
  }

  public final ByteString bytes() {
    return bytes.get();
  }

  /** Writes its bytes in blocks of at most that size, a multiple of 8. */
  public void writeTo(OutputStream out, int blockBytes) throws IOException {
    ByteString all = bytes();
    for (int at = 0; at < size; at += blockBytes) {
      all.substring(at, Math.min(size, at + blockBytes)).writeTo(out);
    }
  }

  /** As {@link PayloadReader#stream}. */
  public void streamTo(PayloadReader.Sink sink) {
    sink.take(0, bytes().asReadOnlyByteBuffer());
  }

  public final boolean hasName() {
    return name != null;
  }

  /** For one who has just hashed its bytes. */
  public final void setName(Payload hashed) {
    name = hashed;
  }

  public final Payload name() {
    Payload known = name;
    if (known == null) {
      known = PayloadHash.of(bytes().asReadOnlyByteBuffer());
      name = known;
    }
    return known;
  }

  final Piece slice(int from, int to) {
    return to - from == size
        ? this
        : new Piece(role, to - from, () -> bytes().substring(from, to), null);
  }

  @SuppressWarnings("ReferenceEquality") // Spares reading them.
  final boolean isSameAs(Piece other) {
    return this == other || (role == other.role && bytes().equals(other.bytes()));
  }
}
