package quarry.runtime.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.runtime.sandbox.Rewritten;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.worker.ClassPath;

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
    return get(jar, Rewritten.termsOf(leftOut), rewriting);
  }

  /** For a process that only rewrites, on the terms that {@link Rewritten#termsOf} gave another. */
  Rewritten get(byte[] jar, ByteString terms) throws Refusal {
    return get(jar, terms.toByteArray(), () -> Rewritten.of(jar, terms.asReadOnlyByteBuffer()));
  }

  private Rewritten get(byte[] jar, byte[] terms, Rewritten.Rewriting rewriting) throws Refusal {
    try {
      Hash key = Hasher.of("rewritten 2").add(build().getBytes(UTF_8)).add(terms).add(jar).hash();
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
    Path root = ClassPath.of(Rewritten.class);
    String name = Rewritten.class.getName().replace('.', '/') + ".class";
    Path file = Files.isDirectory(root) ? root.resolve(name) : root;
    long changedMs = Files.getLastModifiedTime(file).toMillis();
    return Runtimes.JAVA + " " + file + " " + changedMs + " " + Runtime.version();
  }
}
