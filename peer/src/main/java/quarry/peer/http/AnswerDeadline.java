package quarry.peer.http;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quarry.core.client.Client;

/** Divides one submission's ten seconds among compiling, finding keepers and saving. */
final class AnswerDeadline {
  private final LongSupplier clockMs;
  private final long receivedMs;

  /** Set when the grid is first asked, since it gets a few seconds however long the rest took. */
  private @Nullable Long dueMs;

  AnswerDeadline(LongSupplier clockMs) {
    this(clockMs, 0);
  }

  /** For a request that has already waited so long for its turn. */
  AnswerDeadline(LongSupplier clockMs, long waitedMs) {
    this.clockMs = clockMs;
    receivedMs = clockMs.getAsLong() - waitedMs;
  }

  long leftMs() {
    long nowMs = clockMs.getAsLong();
    if (dueMs == null) {
      dueMs = nowMs + Client.limitAfter(nowMs - receivedMs);
    }
    return Math.max(0, dueMs - nowMs);
  }
}
