package quarry.core.identity;

import java.util.Optional;
import quarry.model.Hash;
import quarry.wire.CertificateAdditions;
import quarry.wire.Charter;
import quarry.wire.MemberCertificate;
import quarry.wire.Signature;

/**
 * How the operator stops one job. Members' keys derive from the root key, so the operator signs the
 * owner's own cancellation, which every release accepts. Its certificate is made for that alone: it
 * has expired from the start, and says under the root's signature who acted and why.
 */
public final class OperatorStop {
  /** What is left of a certificate's additions. */
  public static final int MAX_REASON_BYTES = 100;

  private OperatorStop() {}

  /** Signs for the job's owner, whose key that is. */
  public static Signer signer(
      SigningKey root, Charter charter, SigningKey owner, String name, Hash job, String reason) {
    var stop = CertificateAdditions.Stop.newBuilder().setJob(job.a()).setReason(reason);
    var body =
        MemberCertificate.Body.newBuilder()
            .setOwnerKey(owner.publicKey().bytes())
            .setName(name)
            .addAllSuccessions(charter.getBody().getSuccessionsList())
            .setAdditions(CertificateAdditions.newBuilder().setStop(stop).build().toByteString());
    MemberCertificate certificate = Certificates.member(root, body.build());
    return new Signer(owner, Certificates.machine(owner, certificate, owner.publicKey()));
  }

  /** The reason, which may be empty, if that verified cancellation is the operator's. */
  public static Optional<String> reasonFor(Hash job, Signature cancellation) {
    CertificateAdditions additions =
        Certificates.additionsOf(cancellation.getSigner().getMember().getBody());
    return additions.hasStop() && additions.getStop().getJob() == job.a()
        ? Optional.of(additions.getStop().getReason())
        : Optional.empty();
  }
}
