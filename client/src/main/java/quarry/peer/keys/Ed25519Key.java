package quarry.peer.keys;

import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import quarry.core.identity.SigningKey;
import quarry.model.Hash;

/** An Ed25519 private key. */
public final class Ed25519Key implements SigningKey {
  public static final Verifier VERIFIER = Ed25519Key::verify;

  private final byte[] seed;
  private final byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];

  public Ed25519Key(ByteString seed) {
    this.seed = seed.toByteArray();
    Ed25519.generatePublicKey(this.seed, 0, publicKey, 0);
  }

  public static Ed25519Key generate() {
    byte[] seed = new byte[Ed25519.SECRET_KEY_SIZE];
    new SecureRandom().nextBytes(seed);
    return new Ed25519Key(ByteString.copyFrom(seed));
  }

  ByteString seed() {
    return ByteString.copyFrom(seed);
  }

  @Override
  public Hash publicKey() {
    return Hash.from(ByteString.copyFrom(publicKey));
  }

  @Override
  public ByteString sign(Hash digest) {
    byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
    Ed25519.sign(seed, 0, publicKey, 0, digest.toArray(), 0, Hash.BYTES, signature, 0);
    return ByteString.copyFrom(signature);
  }

  private static boolean verify(Hash key, Hash digest, ByteString signature) {
    return signature.size() == Ed25519.SIGNATURE_SIZE
        && Ed25519.verify(
            signature.toByteArray(), 0, key.toArray(), 0, digest.toArray(), 0, Hash.BYTES);
  }
}
