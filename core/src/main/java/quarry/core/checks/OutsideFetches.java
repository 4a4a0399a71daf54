package quarry.core.checks;

import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.model.Hash;

/**
 * Rations the code that one member's checks make this peer fetch, in a large grid. The first job is
 * never refused, so an honest member's panel is still a fair sample. See
 * journal/volunteers-traffic.md.
 */
final class OutsideFetches {
  private static final long FREE_BYTES = 128 << 10;
  private static final long BYTES_PER_MS = 2;
  private static final long LONGEST_MS = 3_600_000;

  private record Fetch(Hash job, long paidOffMs) {}

  private final Clock clock;
  private final Lru<OwnerId, Fetch> latest = new Lru<>(1024);

  OutsideFetches(Clock clock) {
    this.clock = clock;
  }

  /** Charges the member for the job's code, unless it is still paying for another's. */
  boolean admit(OwnerId asker, Job job) {
    if (job.blobBytes() <= FREE_BYTES) {
      return true;
    }
    latest.values().removeIf(fetch -> fetch.paidOffMs() <= clock.nowMs());
    long paidOffMs = clock.nowMs() + Math.min(LONGEST_MS, job.blobBytes() / BYTES_PER_MS);
    return latest
        .computeIfAbsent(asker, _ -> new Fetch(job.id(), paidOffMs))
        .job()
        .equals(job.id());
  }
}
