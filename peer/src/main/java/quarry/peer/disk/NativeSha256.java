package quarry.peer.disk;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.util.concurrent.atomic.AtomicLong;
import org.conscrypt.Conscrypt;
import org.jspecify.annotations.Nullable;
import quarry.model.Hasher;
import quarry.model.PayloadHash;

/**
 * BoringSSL's SHA-256. The JDK's uses the processor's instructions only under the optimising
 * compiler, which peers do without, and is ten times slower.
 */
public final class NativeSha256 {
  /** Loading takes as long as hashing a few times this much, which most peers never do. */
  private static final long LOAD_AFTER_BYTES = 8 << 20;

  private final AtomicLong hashedBytes = new AtomicLong();
  private volatile @Nullable Provider provider;

  /** Each has a finalizer. */
  @SuppressWarnings("ThreadLocalUsage") // A process has one of this class.
  private final ThreadLocal<MessageDigest> digests = ThreadLocal.withInitial(this::newDigest);

  private NativeSha256() {}

  public static void install() {
    PayloadHash.hashChunksWith(new NativeSha256()::digestFor);
  }

  private MessageDigest digestFor(int bytes) {
    long before = hashedBytes.getAndAdd(bytes);
    if (before < LOAD_AFTER_BYTES && before + bytes >= LOAD_AFTER_BYTES) {
      Thread.ofPlatform()
          .daemon()
          .name("quarry-sha")
          .start(() -> provider = Conscrypt.newProvider());
    }
    return provider == null ? Hasher.digest() : digests.get();
  }

  private MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256", provider);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("BoringSSL has SHA-256", e);
    }
  }
}
