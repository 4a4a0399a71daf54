package quarry.core.kernel;

import java.util.OptionalInt;
import quarry.wire.Charter;

/** The versions of the protocol that a peer speaks, both ends included. */
public record Protocols(int oldest, int newest) {
  /** A release that raises the newest keeps the one before it, so peers can upgrade one by one. */
  public static final Protocols OF_THIS_RELEASE = new Protocols(6, 7);

  /** Those that the charter still allows, which are none if the release is too old for it. */
  public Protocols under(Charter.Body charter) {
    return new Protocols(Math.max(oldest, charter.getOldestProtocol()), newest);
  }

  /** The highest that both speak. */
  public OptionalInt sharedWith(Protocols other) {
    int highest = Math.min(newest, other.newest);
    return highest >= Math.max(oldest, other.oldest)
        ? OptionalInt.of(highest)
        : OptionalInt.empty();
  }
}
