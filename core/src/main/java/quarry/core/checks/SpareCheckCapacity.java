package quarry.core.checks;

import java.util.function.LongSupplier;
import quarry.core.cores.QueuedStep;
import quarry.core.cores.Scheduler;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.ByteQuota;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;

/**
 * In a small grid a host may have no other checker. So beyond its ration its checks still get the
 * cores and the memory that nothing else wants.
 */
final class SpareCheckCapacity {
  /** Of requests in a second. They are verified on the peer's own thread. */
  private static final long MAX_BYTES_PER_OWNER = 1 << 20;

  private final Env env;
  private final Scheduler scheduler;
  private final CheckQuotas checkQuotas;
  private final ByteQuota requests;

  SpareCheckCapacity(Env env, Scheduler scheduler, CheckQuotas checkQuotas) {
    this.env = env;
    this.scheduler = scheduler;
    this.checkQuotas = checkQuotas;
    requests = new ByteQuota(env.clock(), MAX_BYTES_PER_OWNER, Timings.TICK_MS);
  }

  void requested(OwnerId owner, long bytes) {
    requests.charge(owner, bytes);
  }

  /**
   * Whether there are any for a step that is to take so long, if its owner has so many that run or
   * are queued. One short step need not wait for the owner's long ones.
   */
  boolean areFor(OwnerId owner, long micros, LongSupplier steps) {
    return checkQuotas.isGridSmall()
        && (scheduler.slots().free() > 0 || checkQuotas.delayMs(owner) == 0)
        && steps.getAsLong()
            < scheduler.slots().count() + (micros < Timings.LONG_CHECK_MICROS ? 1 : 0)
        && !requests.isSpent(owner);
  }

  /** Leaves the step only those. {@code evicted} hears if its memory was wanted. */
  void confine(Job job, QueuedStep step, Runnable evicted) {
    scheduler.setSpare(step, true);
    if (env.workers().takesRoom(job)) {
      scheduler.setEvictable(step, _ -> evicted.run());
    }
  }

  /** Makes it a step like any other, if its owner is within the ration again. */
  void review(OwnerId owner, QueuedStep step) {
    if (checkQuotas.delayMs(owner) == 0) {
      scheduler.setSpare(step, false);
      scheduler.setEvictable(step, null);
    }
  }
}
