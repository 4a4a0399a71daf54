package quarry.peer.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.NoSuchElementException;
import quarry.core.kernel.Network;
import quarry.core.transport.Echoes;
import quarry.core.transport.LinkRules;
import quarry.wire.Frame;

/**
 * A frame cut into packets, each a byte of kind, three of length, and a body. A small frame is one
 * packet. A large one is a run of parts, between which small frames may pass.
 */
final class Packets implements Iterator<ByteBuffer> {
  static final int WHOLE = 0;

  /** Its body is the length of the large frame that follows, in four bytes. */
  static final int START = 1;

  static final int PART = 2;

  /** A whole frame, as a {@link Glossary} has shortened it. */
  static final int ABRIDGED = 3;

  /** Added to the kind of a packet whose body {@link Echoes} has shortened. */
  static final int SHORTENED = 4;

  static final int HEADER_BYTES = LinkRules.PACKET_HEADER_BYTES;

  static final int MAX_BODY_BYTES = LinkRules.PACKET_BYTES - HEADER_BYTES;

  static final int MAX_FRAME_BYTES = Network.MAX_MESSAGE_BYTES + 4096;

  final boolean hasEchoes;
  private final ByteString bytes;
  private boolean started;
  private int sent;

  Packets(Frame frame) {
    bytes = UnsafeByteOperations.unsafeWrap(frame.toByteArray());
    hasEchoes = hasEchoes(frame);
  }

  /** Whether the frame is worth searching. Facts repeat much, and an envelope may hold some. */
  static boolean hasEchoes(Frame frame) {
    return frame.getMessage().hasWork() || frame.hasRelayed();
  }

  static boolean isSmall(int frameBytes) {
    return frameBytes <= MAX_BODY_BYTES;
  }

  int frameBytes() {
    return bytes.size();
  }

  @Override
  public boolean hasNext() {
    return !started || sent < bytes.size();
  }

  @Override
  public ByteBuffer next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    boolean first = !started;
    started = true;
    if (first && !isSmall(bytes.size())) {
      return packet(START, Integer.BYTES).putInt(bytes.size()).flip();
    }
    int length = Math.min(MAX_BODY_BYTES, bytes.size() - sent);
    ByteBuffer packet = packet(first ? WHOLE : PART, length);
    bytes.substring(sent, sent + length).copyTo(packet);
    sent += length;
    return packet.flip();
  }

  private static ByteBuffer packet(int kind, int length) {
    return ByteBuffer.allocate(HEADER_BYTES + length).putInt(kind << 24 | length);
  }
}
