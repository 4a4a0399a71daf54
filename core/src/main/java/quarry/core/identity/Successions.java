package quarry.core.identity;

import java.util.List;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.Charter;
import quarry.wire.Succession;

/**
 * The chain from a cooperative's first root key to its newest. It lies inside what the newest key
 * signs, so both the old key and the new one vouch for each link.
 */
public final class Successions {
  /** Each adds 102 bytes to a credential, and votes and announcements have limits. */
  public static final int MAX = 4;

  /** Each key has its own range, so that no serial of an earlier key passes one of a later. */
  static final long SERIALS_PER_KEY = 1_000_000_000;

  private Successions() {}

  /** The charter with which {@code next} takes over from {@code current}, for it to sign. */
  public static Charter.Body handOver(Charter.Body charter, SigningKey current, Hash next) {
    Hash digest = Hash.from(charter.getRootKey());
    for (Succession link : charter.getSuccessionsList()) {
      digest = digest(digest, Hash.from(link.getNextKey()));
    }
    return charter.toBuilder()
        .addSuccessions(
            Succession.newBuilder()
                .setNextKey(next.bytes())
                .setSignature(current.sign(digest(digest, next))))
        .setSerial((charter.getSuccessionsCount() + 1) * SERIALS_PER_KEY + 1)
        .build();
  }

  /** Whether one charter's chain begins with the other's. */
  public static boolean agree(Charter.Body one, Charter.Body other) {
    int shared = Math.min(one.getSuccessionsCount(), other.getSuccessionsCount());
    List<Succession> start = one.getSuccessionsList().subList(0, shared);
    return start.equals(other.getSuccessionsList().subList(0, shared));
  }

  /** {@code before} is the digest of the link before, or the first root key. */
  static Hash digest(Hash before, Hash next) {
    return Hasher.of("succession 1").add(before).add(next).hash();
  }
}
