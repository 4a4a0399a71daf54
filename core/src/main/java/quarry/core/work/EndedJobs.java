package quarry.core.work;

import quarry.core.cache.Lru;
import quarry.core.job.Job;
import quarry.core.kernel.Timings;
import quarry.model.Hash;

/**
 * Anyone who has seen a job's submission can lend tasks in its name, also after its end. So a peer
 * asks now and then about a job that it runs, and takes no more of one that has ended.
 */
final class EndedJobs {
  private static final int MAX_JOBS = 4096;

  private final Lru<Hash, Boolean> ended = new Lru<>(MAX_JOBS);
  private final Lru<Hash, Integer> ticksRun = new Lru<>(MAX_JOBS);

  void add(Job job) {
    ended.put(job.id(), true);
  }

  boolean has(Job job) {
    return ended.containsKey(job.id());
  }

  /** Counts a tick in which the job had a core. Says whether to ask now. */
  boolean isDueAsking(Job job) {
    return ticksRun.merge(job.id(), 1, Integer::sum) % Timings.RUNNING_ASKED_TICKS == 0;
  }
}
