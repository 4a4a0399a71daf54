package quarry.runtime.job;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.runtime.sandbox.Rewritten;
import quarry.runtime.sandbox.classes.Refusal;

/**
 * The rewritten classes of the last jobs that a process without files has loaded. A researcher
 * submits the same code again and again, and rewriting is most of a submission's work.
 */
final class RecentRewritings implements Rewritten.Cache {
  private static final long MAX_BYTES = 64 << 20;

  /** As bytes, so that no two jobs share an object. */
  private final LinkedHashMap<Hash, byte[]> kept = new LinkedHashMap<>(16, 0.75f, true);

  private long bytes;

  @Override
  public synchronized Rewritten get(
      byte[] jar, Map<String, String> leftOut, Rewritten.Rewriting rewriting) throws Refusal {
    Hash key = Hasher.of("recent rewriting").add(Rewritten.termsOf(leftOut)).add(jar).hash();
    byte[] known = kept.get(key);
    if (known != null) {
      return Rewritten.parse(ByteBuffer.wrap(known)).orElseThrow();
    }
    Rewritten code = rewriting.call();
    byte[] flat = code.toBytes();
    kept.put(key, flat);
    bytes += flat.length;
    while (bytes > MAX_BYTES) {
      bytes -= kept.pollFirstEntry().getValue().length;
    }
    return code;
  }
}
