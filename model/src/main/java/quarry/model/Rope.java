package quarry.model;

import com.google.protobuf.ByteString;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import quarry.model.Piece.Role;
import quarry.wire.Payload;

/**
 * An encoding whose large parts travel by hash. It knows nothing of what the bytes mean.
 *
 * <p>On the wire, one without payloads is just its bytes. Any other is the byte 0xFF, which starts
 * no encoding, and then for each piece its role, its size, and its bytes or their hash.
 */
public final class Rope {
  /** Gives the piece that a name on the wire stands for. */
  public interface Resolver extends BiFunction<Role, Payload, Piece> {}

  public static final Rope EMPTY = of(ByteString.EMPTY);

  private static final byte SPLICED = (byte) 0xFF;
  private static final int PIECE_HEADER_BYTES = 1 + Integer.BYTES;
  private static final long MAX_BYTES = 1 << 30;

  /** Literals of this size are shared, since thousands of lists may hold the same ones. */
  private static final int SHARED_BYTES = 256;

  /** What joins two stretches that are not copied. */
  private static final int LINK_BYTES = 32;

  private static final List<Role> ROLES = List.of(Role.values());

  /** None is empty, and no two literal ones are neighbours. */
  private final List<Piece> pieces;

  private final int size;

  private Rope(List<Piece> pieces, int size) {
    this.pieces = pieces;
    this.size = size;
  }

  /** Puts ropes and their parts in a row. */
  public static final class Builder {
    private final List<Piece> pieces = new ArrayList<>();
    private final List<ByteString> literals = new ArrayList<>();
    private int size;

    public Builder add(ByteString literal) {
      if (!literal.isEmpty()) {
        literals.add(literal);
        size = Math.addExact(size, literal.size());
      }
      return this;
    }

    public Builder add(Piece piece) {
      if (piece.isLiteral()) {
        return add(piece.bytes());
      }
      endLiteral();
      pieces.add(piece);
      size = Math.addExact(size, piece.size);
      return this;
    }

    public Builder add(Rope rope) {
      rope.pieces.forEach(this::add);
      return this;
    }

    public Rope build() {
      endLiteral();
      return new Rope(List.copyOf(pieces), size);
    }

    private void endLiteral() {
      if (!literals.isEmpty()) {
        pieces.add(Piece.literal(ByteString.copyFrom(literals)));
        literals.clear();
      }
    }
  }

  public static Rope of(ByteString literal) {
    return new Rope(
        literal.isEmpty() ? List.of() : List.of(Piece.literal(literal)), literal.size());
  }

  /** For its shape alone: its payloads cannot be read. */
  public static Rope parse(ByteString wire) {
    return parse(
        wire,
        _ -> {
          throw new IllegalStateException("a payload is not at hand");
        });
  }

  public static Rope parse(ByteString wire, PayloadReader payloads) {
    return parse(
        wire,
        (role, name) -> new Piece(role, (int) name.getSize(), () -> payloads.read(name), name));
  }

  /** Any bytes will do: those that are no list of pieces stand for themselves. */
  public static Rope parse(ByteString wire, Resolver resolver) {
    if (!namesPayloads(wire)) {
      return of(wire);
    }
    try {
      return parsePieces(wire, resolver);
    } catch (Malformed | BufferUnderflowException e) {
      return of(wire);
    }
  }

  private static Rope parsePieces(ByteString wire, Resolver resolver) {
    ByteBuffer in = wire.substring(1).asReadOnlyByteBuffer();
    Builder rope = new Builder();
    while (in.hasRemaining()) {
      Role role = role(in.get());
      int size = in.getInt();
      int most = role == Role.LITERAL ? in.remaining() : Piece.MAX_BYTES;
      Malformed.unless(size > 0 && size <= most && rope.size <= MAX_BYTES, "a piece is too large");
      if (role == Role.LITERAL) {
        int from = wire.size() - in.remaining();
        rope.add(
            size < SHARED_BYTES
                ? ByteString.copyFrom(in.duplicate(), size)
                : wire.substring(from, from + size));
        in.position(in.position() + size);
      } else {
        Malformed.unless(in.remaining() >= Hash.BYTES, "a piece's hash is cut short");
        Payload.Builder name = Payload.newBuilder().setHash(ByteString.copyFrom(in, Hash.BYTES));
        rope.add(resolver.apply(role, name.setSize(size).build()));
      }
    }
    return rope.build();
  }

  /** The role with that ordinal. Throws {@link Malformed}. */
  public static Role role(int ordinal) {
    Malformed.unless(ordinal >= 0 && ordinal < ROLES.size(), "a piece has no role");
    return ROLES.get(ordinal);
  }

  public static boolean namesPayloads(ByteString wire) {
    return !wire.isEmpty() && wire.byteAt(0) == SPLICED;
  }

  public List<Piece> pieces() {
    return pieces;
  }

  /** The pieces that travel as payloads. */
  public List<Piece> stored() {
    return isLiteral() ? List.of() : pieces.stream().filter(it -> !it.isLiteral()).toList();
  }

  /** The size of {@link #bytes}. */
  public int size() {
    return size;
  }

  /** The bytes before the first payload. */
  public ByteString head() {
    return pieces.isEmpty() || !pieces.getFirst().isLiteral()
        ? ByteString.EMPTY
        : pieces.getFirst().bytes();
  }

  /** The whole encoding, with its payloads read in. */
  public ByteString bytes() {
    return isLiteral() ? head() : ByteString.copyFrom(pieces.stream().map(Piece::bytes).toList());
  }

  /** Hashes the payloads that have no name yet. */
  @SuppressWarnings("EnumOrdinal") // Roles are only ever added at the end.
  public ByteString wire() {
    if (isLiteral()) {
      return head();
    }
    int bytes = 1 + PIECE_HEADER_BYTES * pieces.size();
    for (Piece piece : pieces) {
      bytes += !piece.isLiteral() ? Hash.BYTES : piece.size < SHARED_BYTES ? piece.size : 0;
    }
    List<ByteString> stretches = new ArrayList<>();
    ByteBuffer out = ByteBuffer.allocate(bytes).put(SPLICED);
    for (Piece piece : pieces) {
      out.put((byte) piece.role.ordinal()).putInt(piece.size);
      if (piece.isLiteral() && piece.size >= SHARED_BYTES) {
        stretches.add(ByteString.copyFrom(out.flip()));
        stretches.add(piece.bytes());
        out.clear();
      } else {
        (piece.isLiteral() ? piece.bytes() : piece.name().getHash()).copyTo(out);
      }
    }
    stretches.add(ByteString.copyFrom(out.flip()));
    return ByteString.copyFrom(stretches);
  }

  /** About the most heap that it takes to put the value into a list. */
  static long bytesToList(ByteString wire) {
    return LINK_BYTES
        + (namesPayloads(wire)
            ? parse(wire).pieces.stream().mapToLong(Rope::bytesToList).sum()
            : wire.size() < SHARED_BYTES ? wire.size() : 0);
  }

  private static int bytesToList(Piece piece) {
    return PIECE_HEADER_BYTES
        + (piece.isLiteral() ? Math.min(piece.size, SHARED_BYTES) : Hash.BYTES);
  }

  public Rope slice(int from, int to) {
    Builder slice = new Builder();
    int start = 0;
    for (Piece piece : pieces) {
      if (start < to && start + piece.size > from) {
        slice.add(piece.slice(Math.max(0, from - start), Math.min(piece.size, to - start)));
      }
      start += piece.size;
    }
    return slice.build();
  }

  public Rope from(int from) {
    return slice(from, size);
  }

  /** Whether both have the same {@link #wire} form. It hashes nothing. */
  public boolean isSameAs(Rope other) {
    return pieces.size() == other.pieces.size()
        && IntStream.range(0, pieces.size())
            .allMatch(i -> pieces.get(i).isSameAs(other.pieces.get(i)));
  }

  private boolean isLiteral() {
    return pieces.isEmpty() || (pieces.size() == 1 && pieces.getFirst().isLiteral());
  }
}
