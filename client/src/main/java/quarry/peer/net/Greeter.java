package quarry.peer.net;

import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.security.cert.CertificateEncodingException;
import java.time.Instant;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signatures;
import quarry.core.identity.Trust;
import quarry.core.kernel.Protocols;
import quarry.model.Malformed;
import quarry.peer.keys.TlsKey;
import quarry.wire.Frame;
import quarry.wire.Frame.Hello;
import quarry.wire.Frame.Refusal.Code;
import quarry.wire.Signature;

/** Writes this machine's hello, and decides from the other side's who it is and whether to talk. */
final class Greeter {
  private final Identity self;
  private final ByteString binding;
  private final Trust trust;
  private final Signatures signatures;
  private final Protocols spoken;
  private final long instance = new SecureRandom().nextLong();

  Greeter(Identity self, TlsKey tlsKey, Trust trust, Protocols spoken) {
    this.self = self;
    this.binding = tlsKey.binding();
    this.trust = trust;
    signatures = trust.signatures().forAnyThread();
    this.spoken = spoken;
  }

  long instance() {
    return instance;
  }

  Frame hello(Hello.Purpose purpose, @Nullable PeerId wanted) {
    return Frame.newBuilder()
        .setHello(
            Hello.newBuilder()
                .setOldestVersion(offered().oldest())
                .setNewestVersion(spoken.newest())
                .setCredential(self.credential())
                .setTlsBinding(binding)
                .setPurpose(purpose)
                .setCharterSerial(trust.charter().getBody().getSerial())
                .setInstance(instance)
                .setWanted(wanted == null ? ByteString.EMPTY : wanted.bytes()))
        .build();
  }

  /**
   * Judges the first frame from the other side, which must be {@code wanted} if that is given.
   *
   * @param signer as {@link #identify} has found
   */
  Identity admit(Frame first, @Nullable Identity signer, @Nullable PeerId wanted) throws Refused {
    return admit(first, signer, wanted, false);
  }

  /** The same for a side that has dialled this one. It may have expired, if it comes to renew. */
  Identity admitDialler(Frame first, @Nullable Identity signer) throws Refused {
    return admit(first, signer, null, true);
  }

  private Identity admit(
      Frame first, @Nullable Identity other, @Nullable PeerId wanted, boolean wasDialled)
      throws Refused {
    if (first.hasRefusal()) {
      throw Refused.from(first.getRefusal());
    }
    Hello hello = first.getHello();
    requireSharedProtocol(hello);
    if (other == null) {
      throw new Refused(Code.OUTSIDER, "The two machines are not of the same cooperative.");
    }
    if (hello.getPurpose() != Hello.Purpose.RENEWAL || !wasDialled || trust.isRevoked(other)) {
      requireAdmitted(other);
    }
    boolean wantsAnother =
        !hello.getWanted().isEmpty() && !hello.getWanted().equals(self.peer().bytes());
    if (wantsAnother || (wanted != null && !wanted.equals(other.peer()))) {
      throw new Refused(Code.WRONG_PEER, "That address now belongs to another machine.");
    }
    return other;
  }

  void requireAdmitted(Identity other) throws Refused {
    if (trust.isRevoked(other)) {
      throw new Refused(Code.REVOKED, other + " has been revoked. Ask the operator why.");
    }
    if (trust.isExpired(other)) {
      long expiresMs = other.credential().getMember().getBody().getExpiresMs();
      throw new Refused(
          Code.EXPIRED,
          "The membership of %s expired at %s. Ask the operator to renew it, or for a new invitation for `quarry join FILE`."
              .formatted(other.ownerName(), Instant.ofEpochMilli(expiresMs)));
    }
  }

  /** Whether the other side lacks this side's charter. */
  boolean isBehind(Hello hello) {
    return hello.getCharterSerial() < trust.charter().getBody().getSerial();
  }

  /** What a link uses whose other side sent this hello; 0 if they have nothing in common. */
  int protocolWith(Hello hello) {
    return offered()
        .sharedWith(new Protocols(hello.getOldestVersion(), hello.getNewestVersion()))
        .orElse(0);
  }

  /** The charter may raise the oldest protocol while a link is open. */
  void requireSharedProtocol(Hello hello) throws Refused {
    if (protocolWith(hello) != 0) {
      return;
    }
    int oldest = offered().oldest();
    if (hello.getNewestVersion() < oldest) {
      throw Refused.version(
          "This Quarry speaks protocol %d, and the peer needs %d or newer. Install the latest release; your profile stays valid."
              .formatted(hello.getNewestVersion(), oldest),
          oldest);
    }
    throw Refused.version(
        "The peer speaks only protocol %d, and this Quarry needs %d or newer. Its owner should install the latest release."
            .formatted(spoken.newest(), Math.max(oldest, hello.getOldestVersion())),
        spoken.oldest());
  }

  private Protocols offered() {
    return spoken.under(trust.inForce());
  }

  /**
   * TLS has shown that the other side holds the certificate's key. The binding says whose it is.
   * Null for an outsider. For any thread.
   */
  @Nullable Identity identify(Hello hello, SSLSession session) {
    try {
      return signatures.signer(
          TlsKey.digest(session.getPeerCertificates()[0].getEncoded()),
          Signature.newBuilder()
              .setSigner(hello.getCredential())
              .setBytes(hello.getTlsBinding())
              .build());
    } catch (Malformed | SSLPeerUnverifiedException | CertificateEncodingException e) {
      return null;
    }
  }
}
