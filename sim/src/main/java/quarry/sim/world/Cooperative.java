package quarry.sim.world;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import quarry.core.identity.Certificates;
import quarry.core.identity.Identity;
import quarry.core.identity.Signatures;
import quarry.core.identity.Signer;
import quarry.core.identity.SigningKey;
import quarry.core.identity.Trust;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.Charter;
import quarry.wire.Credential;
import quarry.wire.MemberCertificate;

/**
 * The simulated cooperative's keys and charter. A signature is a keyed hash whose key only this
 * class knows, padded to the size of a real one.
 */
public final class Cooperative {
  private static final int SIGNATURE_BYTES = 64;
  private static final int SIGNATURES_REMEMBERED = 4096;
  private static final long MEMBERSHIP_MS = Duration.ofDays(365).toMillis();

  /** A member, who can certify machines. */
  public record Owner(SigningKey key, MemberCertificate certificate) {}

  private final long secret;
  private final SigningKey root;
  private final Map<Credential, Identity> identities = new ConcurrentHashMap<>();
  private final Signatures signatures;
  private Charter charter;
  private int keys;
  private int owners;

  Cooperative(long secret) {
    this.secret = secret;
    root = newKey();
    signatures = new Signatures(root.publicKey(), this::verify, identities);
    charter = Certificates.charter(root, Certificates.newCharter(root.publicKey(), "sim").build());
  }

  public Signatures signatures() {
    return signatures;
  }

  public SigningKey rootKey() {
    return root;
  }

  public Charter charter() {
    return charter;
  }

  /** Signs the next charter. Machines that boot later start with it; others must be told. */
  public Charter amend(Consumer<Charter.Body.Builder> change) {
    charter = amendCopy(charter, change);
    return charter;
  }

  /** What a copy of the operator's folder signs, which has that charter. */
  public Charter amendCopy(Charter known, Consumer<Charter.Body.Builder> change) {
    Charter.Body.Builder body = known.getBody().toBuilder();
    change.accept(body.setSerial(body.getSerial() + 1));
    return Certificates.charter(root, body.build());
  }

  /** A member who may submit jobs. */
  public Owner newOwner(int campus) {
    return newOwner(campus, false);
  }

  public Owner newOwner(int campus, boolean alwaysOn) {
    return invite(
        MemberCertificate.Body.newBuilder()
            .setName("owner" + owners++)
            .setCampus(campusName(campus))
            .setMaySubmit(true)
            .setAlwaysOn(alwaysOn)
            .setExpiresMs(World.START_WALL_MS + MEMBERSHIP_MS));
  }

  /** Gives the member that this describes a new key. */
  public Owner invite(MemberCertificate.Body.Builder member) {
    SigningKey key = newKey();
    member.setOwnerKey(key.publicKey().bytes());
    return new Owner(key, certify(member));
  }

  public MemberCertificate certify(MemberCertificate.Body.Builder member) {
    return Certificates.member(root, member.build());
  }

  public static String campusName(int campus) {
    return ((campus < 10 ? "campus0" : "campus") + campus).intern();
  }

  /** A new machine key of the owner. */
  public Signer newSigner(Owner owner) {
    return signer(owner, newKey());
  }

  Signer signer(Owner owner, SigningKey key) {
    return new Signer(key, Certificates.machine(owner.key(), owner.certificate(), key.publicKey()));
  }

  /**
   * The process pays for each signature that it has not verified lately, but not for credentials.
   */
  Trust newTrust(SimProcess process, long verifyUs) {
    if (verifyUs == 0) {
      return new Trust(signatures, charter, process::wallMs);
    }
    // Or the first machine to see this one would pay, and which is first depends on the threads.
    signatures.identify(process.machine.identity().credential());
    int[] recent = new int[SIGNATURES_REMEMBERED];
    SigningKey.Verifier charging =
        (key, digest, signature) -> {
          long mark = key.a() ^ digest.a();
          int slot = Math.floorMod(mark >>> Integer.SIZE, recent.length);
          if (recent[slot] != (int) mark) {
            recent[slot] = (int) mark;
            process.spend(verifyUs);
          }
          return verify(key, digest, signature);
        };
    Signatures own = new Signatures(root.publicKey(), charging, identities);
    return new Trust(own, charter, process::wallMs);
  }

  private boolean verify(Hash key, Hash digest, ByteString signature) {
    return signature(key, digest).equals(signature);
  }

  SigningKey newKey() {
    Hash publicKey = Hasher.of("sim key").add(secret).add(keys++).hash();
    return new SigningKey() {
      @Override
      public Hash publicKey() {
        return publicKey;
      }

      @Override
      public ByteString sign(Hash digest) {
        return signature(publicKey, digest);
      }
    };
  }

  /**
   * Makes the signatures in an encoded message as hard to shorten as real ones: their padding of
   * zeros becomes noise that follows from their first bytes.
   */
  public static void fillSignatures(byte[] encoded) {
    int padding = SIGNATURE_BYTES - Long.BYTES;
    ByteBuffer bytes = ByteBuffer.wrap(encoded);
    for (int at = Long.BYTES, zeros = 0; at < encoded.length; at++) {
      zeros = encoded[at] == 0 ? zeros + 1 : 0;
      if (zeros == padding) {
        for (int word = at + 1 - padding; word < at; word += Long.BYTES) {
          bytes.putLong(word, Mix.of(1, bytes.getLong(word - Long.BYTES)));
        }
        zeros = 0;
      }
    }
  }

  private ByteString signature(Hash key, Hash digest) {
    long mac = Mix.of(Mix.of(secret, key), digest);
    return UnsafeByteOperations.unsafeWrap(
        ByteBuffer.allocate(SIGNATURE_BYTES).putLong(mac).array());
  }
}
