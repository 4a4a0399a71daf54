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
  /** Loading takes about as long as hashing this much. */
  private static final long LOAD_AFTER_BYTES = 4 << 20;

  /** An idle peer makes only shorter hashes, and is spared the library's memory. */
  private static final int LEAST_COUNTED_BYTES = 1 << 10;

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
    int counted = bytes < LEAST_COUNTED_BYTES ? 0 : bytes;
    long before = hashedBytes.getAndAdd(counted);
    if (before < LOAD_AFTER_BYTES && before + counted >= LOAD_AFTER_BYTES) {
      Thread.ofPlatform()
          .daemon()
          .name("quarry-sha")
          .start(() -> provider = Conscrypt.isAvailable() ? Conscrypt.newProvider() : null);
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
