package quarry.core.identity;

import com.google.protobuf.ByteString;
import quarry.model.Malformed;

/**
 * The room that each signed body has for the fields of later releases. A peer drops unknown fields,
 * which would break the signature. So a later release puts its new fields in a message of their
 * own, and that message's bytes in the body's {@code additions}. This release hashes, stores and
 * passes on those bytes, and never looks inside. See journal/signed-bodies.md.
 */
public enum Additions {
  /** It lies in every vote, and up to four times in an entry of the member list. */
  CERTIFICATE("a certificate", 128),
  /** Every peer holds every member's. */
  ANNOUNCEMENT("an announcement", 128),
  CARD("a job's card", 256),
  SUBMISSION("a job", 16 << 10),
  CHARTER("a charter", 16 << 10);

  private final String body;
  private final int maxBytes;

  Additions(String body, int maxBytes) {
    this.body = body;
    this.maxBytes = maxBytes;
  }

  public int maxBytes() {
    return maxBytes;
  }

  /** Throws {@link Malformed} if they are more than this kind of body may have. */
  public void check(ByteString additions) {
    if (additions.size() > maxBytes) {
      throw new Malformed("%s has more than %d bytes of additions".formatted(body, maxBytes));
    }
  }
}
