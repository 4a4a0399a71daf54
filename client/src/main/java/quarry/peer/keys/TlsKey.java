package quarry.peer.keys;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import quarry.core.identity.SigningKey;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.MachineFile;

/**
 * A machine's P-256 key for TLS, since BoringSSL cannot use an Ed25519 certificate. The certificate
 * names nobody and never expires. What counts is {@code binding}, the machine key's signature on
 * it.
 */
public record TlsKey(PrivateKey key, X509Certificate certificate, ByteString binding) {
  /** What the machine key signs. */
  public static Hash digest(byte[] certificate) {
    return Hasher.of("tls certificate 1").add(certificate).hash();
  }

  static TlsKey read(MachineFile file) throws IOException {
    try {
      return new TlsKey(
          KeyFactory.getInstance("EC")
              .generatePrivate(new PKCS8EncodedKeySpec(file.getTlsKey().toByteArray())),
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(file.getTlsCertificate().newInput()),
          file.getTlsBinding());
    } catch (GeneralSecurityException e) {
      throw new IOException("the profile's TLS key cannot be read", e);
    }
  }

  static MachineFile.Builder generate(SigningKey machine) throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = generator.generateKeyPair();
      X500Name name = new X500Name("CN=quarry");
      Date from = Date.from(Instant.EPOCH);
      Date until = Date.from(Instant.parse("9999-12-31T23:59:59Z"));
      byte[] certificate =
          new JcaX509v3CertificateBuilder(name, BigInteger.ONE, from, until, name, pair.getPublic())
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate()))
              .getEncoded();
      return MachineFile.newBuilder()
          .setTlsKey(ByteString.copyFrom(pair.getPrivate().getEncoded()))
          .setTlsCertificate(ByteString.copyFrom(certificate))
          .setTlsBinding(machine.sign(digest(certificate)));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new AssertionError("every JDK has P-256", e);
    }
  }
}
