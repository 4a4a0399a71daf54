package quarry.core.cores;

import java.util.Comparator;
import java.util.Map;
import quarry.core.cache.Lru;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;
import quarry.model.Hash;
import quarry.model.Hasher;

/**
 * Jobs that would each fit alone can fill the heap between them, and wait for each other for ever.
 * All but one then give way. The lot goes by the date, so peers agree on it, and a job that fits
 * nowhere does not always win.
 */
public final class Standoffs {
  private static final long LOT_MS = 300_000;

  /** A job that holds no more is in nobody's way. */
  private static final long LITTLE_BYTES = 16 << 20;

  private final Map<Hash, JobQueue> jobQueues;
  private final Clock clock;

  /** To whom each job has given way. It has left this peer, and will be lent here again. */
  private final Lru<Hash, Hash> winners = new Lru<>(256);

  /** {@code jobQueues} is a live view. */
  Standoffs(Map<Hash, JobQueue> jobQueues, Clock clock) {
    this.jobQueues = jobQueues;
    this.clock = clock;
  }

  /** Whether the job has been refused memory since its tasks last had a try. */
  public boolean isShort(JobQueue jobQueue) {
    return jobQueue.refusedMs > clock.nowMs() - Timings.LAST_RETRY_MS;
  }

  /** For a job that is short and stands still: says whether it is to drop its graphs here. */
  public boolean givesWay(JobQueue jobQueue) {
    JobQueue winner =
        jobQueues.values().stream()
            .filter(this::isShort)
            .min(Comparator.comparingLong(this::lot))
            .orElse(jobQueue);
    if (!winner.equals(jobQueue) && jobQueue.heapBytes.getAsLong() > LITTLE_BYTES) {
      winners.put(jobQueue.job.id(), winner.job.id());
      winners.remove(winner.job.id());
      return true;
    }
    return false;
  }

  /** Whether the job may not take so much more, since the room is for another. */
  boolean bars(JobQueue jobQueue, long bytes) {
    JobQueue winner = winners.isEmpty() ? null : jobQueues.get(winners.get(jobQueue.job.id()));
    return winner != null
        && isShort(winner)
        && winner.heapBytes.getAsLong() > 0
        && jobQueue.heapBytes.getAsLong() + bytes > LITTLE_BYTES;
  }

  void refused(JobQueue jobQueue) {
    jobQueue.refusedMs = clock.nowMs();
  }

  private long lot(JobQueue jobQueue) {
    return Hasher.of("standoff 1")
        .add(jobQueue.job.id().bytes())
        .add(clock.wallMs() / LOT_MS)
        .hash()
        .a();
  }
}
