package quarry.runtime.search;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of shared tasks that do not fit in the {@link Table}. The least used are forgotten.
 */
public final class Results {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** Objects take more room than their encoding. */
  private static final int ENTRY_BYTES = 160;

  private static final int BYTES_PER_ENCODED_BYTE = 2;

  /** A value as the engine holds it, its encoded size, and how many levels of tasks it took. */
  public record Result(@Nullable Object held, long bytes, int height) {
    private long weight() {
      return ENTRY_BYTES + BYTES_PER_ENCODED_BYTE * bytes;
    }
  }

  private record Key(long high, long low) {}

  private final Map<Key, Result> results = new LinkedHashMap<>(16, 0.75f, true);
  private volatile long bytes;

  public @Nullable Result get(long high, long low) {
    if (bytes == 0) {
      return null;
    }
    synchronized (this) {
      return results.get(new Key(high, low));
    }
  }

  public synchronized void put(long high, long low, Result result) {
    Result old = results.put(new Key(high, low), result);
    long total = bytes + result.weight() - (old == null ? 0 : old.weight());
    for (var eldest = results.values().iterator(); total > MAX_BYTES; eldest.remove()) {
      total -= eldest.next().weight();
    }
    bytes = total;
  }
}
