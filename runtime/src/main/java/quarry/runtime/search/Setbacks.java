package quarry.runtime.search;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.wire.Outcome;

/**
 * The probes that this worker has seen fail. Without them, a game that can go round in circles
 * would take exponential time.
 */
final class Setbacks {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final int ENTRY_BYTES = 100;

  /** A position's fingerprint, and what was asked of it. */
  record Question(long high, long low, int above, int ply) {}

  private final Map<Question, Outcome> failures = new HashMap<>();
  private @Nullable Outcome latest;
  private long bytes;

  synchronized @Nullable Outcome get(Question question) {
    return failures.get(question);
  }

  @SuppressWarnings("ReferenceEquality") // One failure is passed up through many positions.
  synchronized void put(Question question, Outcome failure) {
    bytes += ENTRY_BYTES + (failure == latest ? 0 : failure.getSerializedSize());
    if (bytes > MAX_BYTES) {
      failures.clear();
      bytes = 0;
    }
    failures.put(question, failure);
    latest = failure;
  }
}
