package quarry.core.checks;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import quarry.core.cache.Lru;
import quarry.core.cores.QueuedStep;
import quarry.core.cores.Scheduler;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;

/**
 * The steps of checks that have long held much memory. Such a step may be honest, or may never end.
 * So after its term it goes on only until another step needs the room. Its owner's checks then
 * leave that memory alone for a term, and it starts again with a term twice as long.
 */
final class MemoryHeavyChecks {
  private static final long FIRST_TERM_MS = 300_000;
  private static final int MAX_DOUBLINGS = 20;

  private final Env env;
  private final Scheduler scheduler;
  private final Map<QueuedStep, OwnerId> owners = new LinkedHashMap<>();
  private final Lru<OwnerId, Long> barredUntilMs = new Lru<>(64);

  MemoryHeavyChecks(Env env, Scheduler scheduler) {
    this.env = env;
    this.scheduler = scheduler;
  }

  /**
   * To be called every few seconds while the step runs.
   *
   * @param evictions how often its batch has had to give way
   * @param evicted hears for how many microseconds the step had run, once that is cancelled
   */
  void review(OwnerId owner, Job job, QueuedStep step, int evictions, LongConsumer evicted) {
    long termMs =
        Math.max(FIRST_TERM_MS, 2 * step.longestOfItsJobMs()) << Math.min(evictions, MAX_DOUBLINGS);
    if (step.ranMs(env.clock().nowMs()) > termMs && env.workers().takesRoom(job)) {
      owners.put(step, owner);
      scheduler.setEvictable(
          step,
          micros -> {
            barredUntilMs.merge(owner, env.clock().nowMs() + termMs, Math::max);
            env.monitor().event("checks_evicted", "job " + job.id());
            evicted.accept(micros);
          });
    }
  }

  /** How long the owner's next step of the job must wait. It is not to evict the owner's last. */
  long delayMs(OwnerId owner, Job job) {
    owners.keySet().removeIf(step -> !step.isRunning());
    if (!env.workers().takesRoom(job)) {
      return 0;
    }
    long nowMs = env.clock().nowMs();
    return owners.containsValue(owner)
        ? FIRST_TERM_MS
        : Math.max(0, barredUntilMs.getOrDefault(owner, nowMs) - nowMs);
  }
}
