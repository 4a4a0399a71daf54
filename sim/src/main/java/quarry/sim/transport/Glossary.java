package quarry.sim.transport;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import quarry.core.identity.Identity;
import quarry.core.transport.Echoes;
import quarry.core.transport.LinkRules;
import quarry.core.transport.Repeats;
import quarry.sim.world.Cooperative;
import quarry.wire.Message;

/** What one end of a link saves by naming what it has sent, and by {@link Echoes}. */
final class Glossary {
  /** A name, and the head of the piece after it. */
  private static final int NAME_BYTES = 4;

  private static final int[] NONE = {};

  /**
   * For each entry a hash of its last bytes, which hold a signature, and then its length. The
   * oldest is first. A large grid has millions of links, and a map would take eight times the heap.
   */
  private int[] entries = NONE;

  private int end;
  private int bytes;

  /** The message must then be sent. */
  int savedBytes(Message message) {
    ByteArrayOutputStream abridged = new ByteArrayOutputStream();
    int saved = savedByNames(message, abridged);
    return saved + (message.hasWork() ? savedByEchoes(abridged.toByteArray()) : 0);
  }

  /** Writes what is left of the message. */
  int savedByNames(Message message, ByteArrayOutputStream abridged) {
    if (!Repeats.IN_MESSAGES.canBeIn(message.getConcernCase().getNumber())) {
      return 0;
    }
    byte[] whole = message.toByteArray();
    int saved = 0;
    int at = 0;
    for (Repeats.Span span : Repeats.IN_MESSAGES.in(whole, 0, whole.length)) {
      if (span.length() >= LinkRules.MIN_ENTRY_BYTES) {
        saved -= NAME_BYTES;
        if (isKnown(whole, span)) {
          saved += span.length();
          // The entry's last bytes stand for its name.
          abridged.write(whole, at, span.start() - at);
          at = span.start() + span.length();
          abridged.write(whole, at - NAME_BYTES, NAME_BYTES);
        }
      }
    }
    abridged.write(whole, at, whole.length - at);
    return saved;
  }

  /** For a message of several packets, which has no names. */
  static int savedInParts(Message message) {
    return message.hasWork() ? savedByEchoes(message.toByteArray()) : 0;
  }

  private static int savedByEchoes(byte[] bytes) {
    int bodyBytes = LinkRules.PACKET_BYTES - LinkRules.PACKET_HEADER_BYTES;
    int saved = 0;
    Cooperative.fillSignatures(bytes);
    for (int at = 0; at < bytes.length; at += bodyBytes) {
      byte[] body = Arrays.copyOfRange(bytes, at, Math.min(bytes.length, at + bodyBytes));
      ByteBuffer shorter = Echoes.shorten(body);
      saved += shorter == null ? 0 : body.length - shorter.remaining();
    }
    return saved;
  }

  /** For the credential in the signature of an envelope. */
  int savedBytes(Identity signer) {
    int length = signer.credential().getSerializedSize();
    return (isKnown(signer.peer().hashCode(), length) ? length : 0) - NAME_BYTES;
  }

  private boolean isKnown(byte[] whole, Repeats.Span span) {
    int tail = span.start() + span.length() - LinkRules.MIN_ENTRY_BYTES;
    return isKnown(
        ByteBuffer.wrap(whole, tail, LinkRules.MIN_ENTRY_BYTES).hashCode(), span.length());
  }

  private boolean isKnown(int key, int length) {
    for (int at = 0; at < end; at += 2) {
      if (entries[at] == key) {
        return true;
      }
    }
    if (end == entries.length) {
      entries = Arrays.copyOf(entries, 2 * end + 4);
    }
    entries[end++] = key;
    entries[end++] = length;
    int dropped = 0;
    for (bytes += length; bytes > LinkRules.GLOSSARY_BYTES; dropped += 2) {
      bytes -= entries[dropped + 1];
    }
    end -= dropped;
    System.arraycopy(entries, dropped, entries, 0, end);
    return false;
  }
}
