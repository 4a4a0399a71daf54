package quarry.peer.keys;

import java.util.stream.Stream;
import quarry.core.identity.Certificates;
import quarry.wire.CertificateAdditions;
import quarry.wire.MemberCertificate;

/** What a certificate says of those that its member had before. */
final class Replacement {
  /** More would not fit in its additions. */
  private static final int MAX_EARLIER_KEYS = 2;

  private Replacement() {}

  /** The same terms give the same certificate again, so that a roster can be repeated. */
  static MemberCertificate.Body of(MemberCertificate.Body earlier, MemberCertificate.Body next) {
    CertificateAdditions before = Certificates.additionsOf(earlier);
    var additions = Certificates.additionsOf(next).toBuilder().clearEarlierKeys();
    if (!next.getOwnerKey().equals(earlier.getOwnerKey())) {
      Stream.concat(Stream.of(earlier.getOwnerKey()), before.getEarlierKeysList().stream())
          .limit(MAX_EARLIER_KEYS)
          .forEach(additions::addEarlierKeys);
    } else if (Terms.of(next).equals(Terms.of(earlier))) {
      return next.toBuilder().setAdditions(earlier.getAdditions()).build();
    } else {
      additions.addAllEarlierKeys(before.getEarlierKeysList());
      if (next.getExpiresMs() <= Certificates.rankMs(earlier)) {
        additions.setRankMs(Certificates.rankMs(earlier) + 1);
      }
    }
    return next.toBuilder().setAdditions(additions.build().toByteString()).build();
  }
}
