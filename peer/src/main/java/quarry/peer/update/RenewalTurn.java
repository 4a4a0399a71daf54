package quarry.peer.update;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.operator.Edition;
import quarry.model.Hash;
import quarry.wire.MemberCertificate;

/** When a running peer reads the published renewals, and when it takes its own. */
final class RenewalTurn {
  private static final long LEAST_READING_MS = 30_000;

  /** A few peers serve all, so a larger grid takes longer. */
  private static final long READING_MS_PER_PEER = 100;

  private final Identity self;
  private final long latestMs;
  private @Nullable Hash lastRead;
  private long readMs = Long.MAX_VALUE;
  private @Nullable MemberCertificate offered;
  private long turnMs = Long.MAX_VALUE;

  RenewalTurn(Identity self) {
    this.self = self;
    latestMs = self.expiresMs() - Renewal.MARGIN.toMillis();
  }

  /**
   * Only the certificate says when its turn is, so an edition is read long before that. A later
   * edition does not put the reading off, and is read before an earlier one's offer is taken.
   */
  boolean isTimeToRead(Edition edition, int peers, long nowMs) {
    if (edition.id().equals(lastRead)) {
      return true;
    }
    long withinMs = Math.max(LEAST_READING_MS, peers * READING_MS_PER_PEER);
    long endMs = Math.min(latestMs, edition.body().getPublishedMs() + withinMs);
    readMs = Math.min(readMs, edition.turnMs(self, endMs));
    return Math.min(readMs, turnMs) <= nowMs;
  }

  /** {@code found} is null if nobody has served a certificate. */
  void read(Edition edition, @Nullable MemberCertificate found) {
    lastRead = edition.id();
    readMs = Long.MAX_VALUE;
    if (found != null && found.getBody().getExpiresMs() > self.expiresMs()) {
      offered = found;
      turnMs = Math.min(turnMs, edition.turnMs(self, latestMs, found));
    } else if (found != null) {
      forgetOffer();
    }
  }

  Optional<MemberCertificate> takeIfDue(long nowMs) {
    Optional<MemberCertificate> due = Optional.ofNullable(offered).filter(_ -> turnMs <= nowMs);
    due.ifPresent(_ -> forgetOffer());
    return due;
  }

  private void forgetOffer() {
    offered = null;
    turnMs = Long.MAX_VALUE;
  }
}
