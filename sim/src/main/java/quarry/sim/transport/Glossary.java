package quarry.sim.transport;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import quarry.core.identity.Identity;
import quarry.core.transport.LinkRules;
import quarry.core.transport.Repeats;
import quarry.wire.Message;

/** What one end of a link saves by naming the credentials and submissions that it has sent. */
final class Glossary {
  /** A name, and the head of the piece after it. */
  private static final int NAME_BYTES = 4;

  /** Each entry's length, by a hash of its last bytes, which hold a signature, the oldest first. */
  private final Map<Integer, Integer> entries = new LinkedHashMap<>();

  private int bytes;

  /** The message must then be sent. */
  int savedBytes(Message message) {
    if (!Repeats.IN_MESSAGES.canBeIn(message.getConcernCase().getNumber())) {
      return 0;
    }
    byte[] whole = message.toByteArray();
    int saved = 0;
    for (Repeats.Span span : Repeats.IN_MESSAGES.in(whole, 0, whole.length)) {
      if (span.length() >= LinkRules.MIN_ENTRY_BYTES) {
        saved += (isKnown(whole, span) ? span.length() : 0) - NAME_BYTES;
      }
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
    if (entries.putIfAbsent(key, length) != null) {
      return true;
    }
    bytes += length;
    for (Iterator<Integer> oldest = entries.values().iterator();
        bytes > LinkRules.GLOSSARY_BYTES;
        oldest.remove()) {
      bytes -= oldest.next();
    }
    return false;
  }
}
