package quarry.core.blobs;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.wire.Payload;

/** One job's chunks while they are uploaded, fetched or worked on, and who waits for them. */
final class JobChunks {
  /** {@code onDamage} runs in place of {@code done} if a chunk is lost while it is pinned. */
  record Waiter(Blobs.Use use, Consumer<Blobs.Result> done, Runnable onDamage) {}

  final Hash job;
  final List<Payload> chunks;
  final Payloads.Hold hold;
  final long bytes;
  final List<Waiter> waiters = new ArrayList<>();

  Payloads.@Nullable Hold fetch;
  boolean isWorkedOn;

  /** How many pins are being written. */
  int pinning;

  /** Whether a keeper still wants those. */
  boolean wantsPin;

  long uploadingUntilMs = Long.MIN_VALUE;

  JobChunks(Hash job, List<Payload> chunks, Payloads.Hold hold) {
    this.job = job;
    this.chunks = chunks;
    this.hold = hold;
    bytes = chunks.stream().mapToLong(Payload::getSize).sum();
  }

  boolean isInUse() {
    return isWorkedOn || pinning > 0 || !waiters.isEmpty();
  }
}
