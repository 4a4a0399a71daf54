package quarry.runtime.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.runtime.sandbox.Rewritten;
import quarry.runtime.sandbox.classes.Refusal;

/**
 * Keeps the rewritten classes of a user's own jobs between commands. With a library, checking and
 * rewriting take seconds. A file that is damaged or unreadable is made again.
 */
public final class RewriteCache implements Rewritten.Cache {
  private final JarCache files;

  public RewriteCache(Path folder) {
    files = new JarCache(folder, ".rewritten");
  }

  /** The jobs that the action loads use this cache. */
  public <T, X extends Throwable> T serve(ScopedValue.CallableOp<T, X> action) throws X {
    return ScopedValue.where(Rewritten.CACHE, this).call(action);
  }

  @Override
  public Rewritten get(byte[] jar, Map<String, String> leftOut, Rewritten.Rewriting rewriting)
      throws Refusal {
    try {
      Hash key =
          Hasher.of("rewritten 2")
              .add(build().getBytes(UTF_8))
              .add(Rewritten.termsOf(leftOut))
              .add(jar)
              .hash();
      byte[] kept = files.get(key);
      Rewritten code = kept == null ? null : Rewritten.parse(ByteBuffer.wrap(kept)).orElse(null);
      if (code == null) {
        code = rewriting.call();
        files.put(key, code.toBytes());
      }
      return code;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Tells builds apart, also those of one runtime while it is being developed. */
  private static String build() throws IOException {
    URL self = requireNonNull(Rewritten.class.getResource("Rewritten.class"));
    return "%s %s %d %s"
        .formatted(Runtimes.JAVA, self, self.openConnection().getLastModified(), Runtime.version());
  }
}
