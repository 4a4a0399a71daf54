package quarry.peer.keys;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.protobuf.ByteString;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.model.Hasher;

/**
 * SHA-256 from the system's OpenSSL 3, if it has one. The JDK uses the processor's instructions for
 * it only in the optimising compiler, which peers and commands go without, and is then ten times
 * slower.
 */
public final class SystemSha256 implements Hasher.Accelerator {
  private static final SystemSha256 SHARED = new SystemSha256("libcrypto.so.3");

  private final String library;
  private final AtomicBoolean wanted = new AtomicBoolean();
  private volatile @Nullable MethodHandle function;

  SystemSha256(String library) {
    this.library = library;
  }

  /** It is loaded only once there is a long input, and no caller waits for that. */
  public static void install() {
    Hasher.accelerate(SHARED);
  }

  @Override
  public @Nullable Hash sha256(byte[] bytes, int length) {
    MethodHandle loaded = function;
    if (loaded == null && !wanted.getAndSet(true)) {
      Thread.ofPlatform().name("quarry-libcrypto").daemon().start(this::load);
    }
    return loaded == null ? null : call(loaded, bytes, length);
  }

  /** Says whether the library is there, and gives the JDK's answer on a sample. */
  boolean load() {
    try {
      MethodHandle found =
          Linker.nativeLinker()
              .downcallHandle(
                  SymbolLookup.libraryLookup(library, Arena.global()).findOrThrow("SHA256"),
                  FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_LONG, ADDRESS),
                  Linker.Option.critical(true));
      // A hasher with an empty purpose hashes only that length.
      boolean agrees = Hasher.of("").hash().equals(call(found, new byte[Long.BYTES], Long.BYTES));
      function = agrees ? found : null;
      return agrees;
    } catch (RuntimeException | LinkageError unavailable) {
      return false;
    }
  }

  private static @Nullable Hash call(MethodHandle function, byte[] bytes, int length) {
    Objects.checkFromIndexSize(0, length, bytes.length);
    byte[] digest = new byte[Hash.BYTES];
    MemorySegment written;
    try {
      written =
          (MemorySegment)
              function.invokeExact(
                  MemorySegment.ofArray(bytes), (long) length, MemorySegment.ofArray(digest));
    } catch (Throwable e) {
      throw new LinkageError("cannot call OpenSSL", e);
    }
    return written.address() == 0 ? null : Hash.from(ByteString.copyFrom(digest));
  }
}
