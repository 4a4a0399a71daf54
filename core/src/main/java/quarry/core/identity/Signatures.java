package quarry.core.identity;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.core.cache.Lru;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Charter;
import quarry.wire.Credential;
import quarry.wire.MemberCertificate;
import quarry.wire.Signature;
import quarry.wire.Succession;

/**
 * Verifies credentials and signatures against the first root key, and remembers recent ones. What
 * it says never changes, so simulated peers share one. Each method throws {@link Malformed} on a
 * forgery.
 */
public final class Signatures {
  private record Signed(Hash key, Hash digest, ByteString signature) {}

  private final Hash rootKey;
  private final SigningKey.Verifier verifier;
  private final Map<Credential, Identity> identities;
  private final SigningKey.Verifier plainVerifier;

  public Signatures(Hash rootKey, SigningKey.Verifier verifier, int cacheSize) {
    this(
        rootKey,
        remembering(verifier, cacheSize),
        Collections.synchronizedMap(new Lru<>(cacheSize)),
        verifier);
  }

  /** Remembers only credentials, in the given map. It is as safe for threads as its arguments. */
  public Signatures(
      Hash rootKey, SigningKey.Verifier verifier, Map<Credential, Identity> identities) {
    this(rootKey, verifier, identities, verifier);
  }

  private Signatures(
      Hash rootKey,
      SigningKey.Verifier verifier,
      Map<Credential, Identity> identities,
      SigningKey.Verifier plainVerifier) {
    this.plainVerifier = plainVerifier;
    this.rootKey = rootKey;
    this.verifier = verifier;
    this.identities = identities;
  }

  /** For one use. It verifies everything afresh, and leaves nothing behind in this one. */
  public Signatures forgetful() {
    return new Signatures(rootKey, plainVerifier, new HashMap<>());
  }

  /** It remembers only credentials, and shares those with this one. */
  public Signatures forAnyThread() {
    return new Signatures(rootKey, plainVerifier, identities);
  }

  private static SigningKey.Verifier remembering(SigningKey.Verifier verifier, int cacheSize) {
    Lru<Signed, Boolean> verified = new Lru<>(cacheSize);
    return (key, digest, signature) ->
        verified.computeIfAbsent(
                new Signed(key, digest, signature),
                _ -> verifier.verify(key, digest, signature) ? true : null)
            != null;
  }

  public Identity identify(Credential credential) {
    Identity known = identities.get(credential);
    if (known != null) {
      return known;
    }
    Identity identity = Identity.of(credential);
    MemberCertificate member = credential.getMember();
    Additions.CERTIFICATE.check(member.getBody().getAdditions());
    require(
        lastKey(member.getBody().getSuccessionsList()),
        Certificates.digest(member.getBody()),
        member.getRootSignature());
    require(
        identity.owner().key(),
        Certificates.machineDigest(identity.peer().key()),
        credential.getOwnerSignature());
    identities.put(credential, identity);
    return identity;
  }

  /**
   * Who signed the digest. Revocation and expiry do not void what was signed: see {@link Trust}.
   */
  public Identity signer(Hash digest, Signature signature) {
    Identity signer = identify(signature.getSigner());
    require(signer.peer().key(), digest, signature.getBytes());
    return signer;
  }

  public Charter.Body verify(Charter charter) {
    Charter.Body body = charter.getBody();
    Additions.CHARTER.check(body.getAdditions());
    require(
        lastKey(body.getSuccessionsList()), Certificates.digest(body), charter.getRootSignature());
    Malformed.unless(rootKey.bytes().equals(body.getRootKey()), "a charter names another root key");
    Malformed.unless(
        Math.floorDiv(body.getSerial(), Successions.SERIALS_PER_KEY) == body.getSuccessionsCount(),
        "a charter's serial is outside its key's range");
    return body;
  }

  /** Whether a key that needs no credential has signed the digest. */
  public boolean holds(Hash key, Hash digest, ByteString signature) {
    return verifier.verify(key, digest, signature);
  }

  private Hash lastKey(List<Succession> chain) {
    Malformed.unless(chain.size() <= Successions.MAX, "a chain of root keys is too long");
    Hash key = rootKey;
    Hash digest = rootKey;
    for (Succession link : chain) {
      Hash next = Hash.from(link.getNextKey());
      digest = Successions.digest(digest, next);
      require(key, digest, link.getSignature());
      key = next;
    }
    return key;
  }

  private void require(Hash key, Hash digest, ByteString signature) {
    Malformed.unless(holds(key, digest, signature), "a signature is not valid");
  }
}
