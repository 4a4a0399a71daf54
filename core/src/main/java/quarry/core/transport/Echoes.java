package quarry.core.transport;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;

/**
 * Shortens a packet's body by naming the stretches that it has had before: a batch's signature, the
 * basis of two votes, or a voter. The rest is hashes, on which deflating only spends time. See
 * journal/bytes-of-a-fact.md.
 *
 * <p>The short form is a run of pieces, each with a head of two bytes. With its top bit clear, so
 * many bytes follow. With it set, two more say from where in the body so many are copied.
 */
public final class Echoes {
  private static final int COPY = 1 << 15;
  private static final int MIN_BODY_BYTES = 128;

  /** A copy and the head after it take six bytes. */
  private static final int MIN_COPY_BYTES = 12;

  private static final long SPREAD = 0x9e3779b97f4a7c15L;

  private Echoes() {}

  /** Null unless it is shorter. The body must fit a packet. */
  public static @Nullable ByteBuffer shorten(byte[] body) {
    if (body.length < MIN_BODY_BYTES) {
      return null;
    }
    ByteBuffer in = ByteBuffer.wrap(body);
    ByteBuffer out = ByteBuffer.allocate(body.length + Short.BYTES);
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(body.length);
    // Where eight bytes with each hash last began.
    char[] seenAt = new char[1 << bits];
    int written = 0;
    for (int at = 1; at + MIN_COPY_BYTES <= body.length; at++) {
      long next = in.getLong(at);
      int slot = (int) ((next * SPREAD) >>> (Long.SIZE - bits));
      int from = seenAt[slot];
      seenAt[slot] = (char) at;
      int length = at >= written && in.getLong(from) == next ? matching(body, from, at) : 0;
      if (length >= MIN_COPY_BYTES) {
        out.putShort((short) (at - written)).put(body, written, at - written);
        out.putShort((short) (COPY | length)).putShort((short) from);
        written = at + length;
      }
    }
    out.putShort((short) (body.length - written)).put(body, written, body.length - written);
    return out.position() < body.length ? out.flip() : null;
  }

  /** The body that a short form stands for. Throws {@link Malformed} if that would be longer. */
  public static ByteBuffer restore(ByteBuffer pieces, int mostBytes) {
    ByteBuffer out = ByteBuffer.allocate(Math.min(mostBytes, lengthOf(pieces.duplicate())));
    while (pieces.hasRemaining()) {
      int head = pieces.getChar();
      int length = head & ~COPY;
      Malformed.unless(length <= out.remaining(), "a shortened packet is too long");
      if (head < COPY) {
        out.put(pieces.slice(pieces.position(), length));
        pieces.position(pieces.position() + length);
      } else {
        int from = pieces.getChar();
        Malformed.unless(from + length <= out.position(), "a packet copies what it has not had");
        out.put(out.slice(from, length));
      }
    }
    return out.flip();
  }

  private static int lengthOf(ByteBuffer pieces) {
    int length = 0;
    while (pieces.hasRemaining()) {
      Malformed.unless(pieces.remaining() >= Short.BYTES, "a piece is cut short");
      int head = pieces.getChar();
      int following = head < COPY ? head : Short.BYTES;
      Malformed.unless(following <= pieces.remaining(), "a piece is cut short");
      pieces.position(pieces.position() + following);
      length += head & ~COPY;
    }
    return length;
  }

  /** How many bytes from {@code at} on repeat those that lie between the two places. */
  private static int matching(byte[] body, int from, int at) {
    int most = Math.min(at - from, body.length - at);
    int differs = Arrays.mismatch(body, from, from + most, body, at, at + most);
    return differs < 0 ? most : differs;
  }
}
