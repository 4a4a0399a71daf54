package quarry.peer.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.transport.LinkRules;
import quarry.core.transport.Repeats;
import quarry.model.Malformed;
import quarry.wire.Frame;

/**
 * The credentials and submissions that have lately passed one way over a link, so that they can be
 * named by number. Each end has one, and they stay alike because small frames arrive in order.
 *
 * <p>An abridged frame is a run of pieces. Each starts with two bits of kind and fourteen of
 * number.
 */
final class Glossary {
  /** So many bytes follow. */
  private static final int PLAIN = 0;

  /** So many bytes follow, and become the next entry. */
  private static final int ENTRY = 1;

  /** Stands for the entry that was made so many before the latest. */
  private static final int NAME = 2;

  private static final int NUMBER_BITS = 14;

  private static final Repeats REPEATS =
      Repeats.inFrames(
          Frame.MESSAGE_FIELD_NUMBER,
          Frame.RELAYED_FIELD_NUMBER,
          Frame.Relayed.MESSAGE_FIELD_NUMBER,
          Frame.Relayed.SIGNATURE_FIELD_NUMBER);

  private final List<byte[]> entries = new ArrayList<>();

  /** At the sending end: each entry's number, by its last eight bytes, which are of a signature. */
  private final Map<Long, Long> numbers = new HashMap<>();

  private long next;
  private int bytes;

  /** A packet that holds a whole frame, or its shorter form. It must then be sent. */
  @SuppressWarnings("ByteBufferBackingArray") // Packets allocates each one.
  ByteBuffer abridge(ByteBuffer packet) {
    byte[] whole = packet.array();
    int frameBytes = whole.length - Packets.HEADER_BYTES;
    List<Repeats.Span> spans = REPEATS.in(whole, Packets.HEADER_BYTES, frameBytes);
    spans.removeIf(span -> span.length() < LinkRules.MIN_ENTRY_BYTES);
    int mostBytes = frameBytes + Short.BYTES * (2 * spans.size() + 1);
    if (spans.isEmpty() || !Packets.isSmall(mostBytes)) {
      return packet;
    }
    ByteBuffer out = ByteBuffer.allocate(Packets.HEADER_BYTES + mostBytes).putInt(0);
    int at = Packets.HEADER_BYTES;
    for (Repeats.Span span : spans) {
      piece(out, PLAIN, span.start() - at).put(whole, at, span.start() - at);
      at = span.start() + span.length();
      long key = keyOf(whole, at);
      Long number = numbers.get(key);
      byte[] entry = number == null ? null : entry(next - 1 - number);
      if (number != null
          && entry != null
          && Arrays.equals(entry, 0, entry.length, whole, span.start(), at)) {
        piece(out, NAME, (int) (next - 1 - number));
      } else {
        piece(out, ENTRY, span.length()).put(whole, span.start(), span.length());
        numbers.put(key, next);
        add(Arrays.copyOfRange(whole, span.start(), at));
      }
    }
    piece(out, PLAIN, whole.length - at).put(whole, at, whole.length - at);
    return out.putInt(0, Packets.ABRIDGED << 24 | (out.position() - Packets.HEADER_BYTES)).flip();
  }

  /**
   * The frame that a packet's body stands for. Throws {@link Malformed} unless it is a small one.
   */
  ByteString expand(ByteBuffer body) {
    List<byte[]> pieces = new ArrayList<>();
    int frameBytes = 0;
    while (body.hasRemaining()) {
      byte[] piece = readPiece(body);
      pieces.add(piece);
      frameBytes += piece.length;
      Malformed.unless(Packets.isSmall(frameBytes), "an abridged frame is too long");
    }
    ByteBuffer frame = ByteBuffer.allocate(frameBytes);
    pieces.forEach(frame::put);
    return UnsafeByteOperations.unsafeWrap(frame.array());
  }

  private byte[] readPiece(ByteBuffer body) {
    Malformed.unless(body.remaining() >= Short.BYTES, "a piece is cut short");
    int head = Short.toUnsignedInt(body.getShort());
    int kind = head >>> NUMBER_BITS;
    int number = head - (kind << NUMBER_BITS);
    if (kind == NAME) {
      byte[] entry = entry(number);
      if (entry == null) {
        throw new Malformed("a frame names what was never sent");
      }
      return entry;
    }
    Malformed.unless(
        number <= body.remaining()
            && (kind == PLAIN || (kind == ENTRY && number >= LinkRules.MIN_ENTRY_BYTES)),
        "a piece is of the wrong kind or length");
    byte[] piece = new byte[number];
    body.get(piece);
    if (kind == ENTRY) {
      add(piece);
    }
    return piece;
  }

  private byte @Nullable [] entry(long age) {
    return age < entries.size() ? entries.get(entries.size() - 1 - (int) age) : null;
  }

  private void add(byte[] entry) {
    entries.add(entry);
    next++;
    bytes += entry.length;
    while (bytes > LinkRules.GLOSSARY_BYTES) {
      long oldest = next - entries.size();
      byte[] dropped = entries.removeFirst();
      numbers.remove(keyOf(dropped, dropped.length), oldest);
      bytes -= dropped.length;
    }
  }

  private static long keyOf(byte[] bytes, int end) {
    return ByteBuffer.wrap(bytes).getLong(end - Long.BYTES);
  }

  private static ByteBuffer piece(ByteBuffer out, int kind, int number) {
    return out.putShort((short) (kind << NUMBER_BITS | number));
  }
}
