package quarry.core.identity;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.wire.CertificateAdditions;
import quarry.wire.Charter;
import quarry.wire.Credential;
import quarry.wire.MemberCertificate;

/** Issues the chain from the cooperative's root key to a member and on to a machine. */
public final class Certificates {
  private Certificates() {}

  /** The default settings of a new cooperative. */
  public static Charter.Body.Builder newCharter(Hash rootKey, String name) {
    return Charter.Body.newBuilder()
        .setRootKey(rootKey.bytes())
        .setName(name)
        .setSerial(1)
        .setCrashedKeepers(2)
        .setLyingKeepers(1)
        .setPanel(4)
        .setRetentionMs(Duration.ofDays(30).toMillis())
        .setShunMs(Duration.ofDays(7).toMillis());
  }

  public static Charter charter(SigningKey root, Charter.Body body) {
    return Charter.newBuilder().setBody(body).setRootSignature(root.sign(digest(body))).build();
  }

  public static MemberCertificate member(SigningKey root, MemberCertificate.Body body) {
    return MemberCertificate.newBuilder()
        .setBody(body)
        .setRootSignature(root.sign(digest(body)))
        .build();
  }

  public static Credential machine(SigningKey owner, MemberCertificate member, Hash machineKey) {
    return Credential.newBuilder()
        .setMember(member)
        .setMachineKey(machineKey.bytes())
        .setOwnerSignature(owner.sign(machineDigest(machineKey)))
        .build();
  }

  public static CertificateAdditions additionsOf(MemberCertificate.Body member) {
    try {
      return Incoming.parse(CertificateAdditions.parser(), member.getAdditions());
    } catch (InvalidProtocolBufferException ofAnotherForm) {
      return CertificateAdditions.getDefaultInstance();
    }
  }

  /** Of two certificates for one key, that with the greater rank replaces the other. */
  public static long rankMs(MemberCertificate.Body member) {
    return Math.max(member.getExpiresMs(), additionsOf(member).getRankMs());
  }

  static Hash digest(Charter.Body body) {
    return Hasher.of("charter 1").add(body).hash();
  }

  static Hash digest(MemberCertificate.Body body) {
    return Hasher.of("member 1").add(body).hash();
  }

  static Hash machineDigest(Hash machineKey) {
    return Hasher.of("machine 1").add(machineKey).hash();
  }
}
