package quarry.core.stealing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.core.identity.PeerId;
import quarry.core.kernel.EarliestTimer;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.members.Members;
import quarry.core.stealing.Workload.Surplus;
import quarry.model.Hash;

/**
 * When a task may go to a peer that must start a worker for it. Both sides first wait about as long
 * as that takes: the job for peers that are warm, and the idle core for a job that is.
 */
final class ColdLoans {
  /** The rest of two seconds is for finding a thief. */
  private static final long LONGEST_WAIT_MS = 1_000;

  /** Strangers take longer to find, and a lender invites only so many at a time. */
  private static final long LONGEST_WAIT_IN_LARGE_GRID_MS = 600;

  private static final long LONGEST_IDLE_MS = 500;

  /** A job that has had the time of so many starts most likely has as much to come. */
  private static final int PAYING_STARTS = 2;

  private record OnOffer(long sinceMs, boolean isUnheld) {}

  private final Env env;
  private final Members members;
  private final WarmPeers warmPeers;
  private final EarliestTimer earliestTimer;
  private Map<Hash, OnOffer> offers = Map.of();

  /** {@code wake} runs when a wait ends. */
  ColdLoans(Env env, Members members, WarmPeers warmPeers, Runnable wake) {
    this.env = env;
    this.members = members;
    this.warmPeers = warmPeers;
    earliestTimer = new EarliestTimer(env.clock(), wake);
  }

  void changed(List<Surplus> surplus) {
    if (startMs() == 0) {
      return;
    }
    Map<Hash, OnOffer> now = new HashMap<>();
    for (Surplus spare : surplus) {
      Hash job = spare.demand().job().id();
      OnOffer before = offers.get(job);
      boolean isUnheld = spare.unheld() > 0;
      long sinceMs =
          before != null && before.isUnheld() == isUnheld ? before.sinceMs() : env.clock().nowMs();
      now.put(job, new OnOffer(sinceMs, isUnheld));
    }
    offers = now;
  }

  /** {@code idleSinceMs} is {@link Long#MIN_VALUE} for a core that has no cause to wait. */
  boolean allow(PeerId thief, long idleSinceMs, Demand demand) {
    if (startMs() == 0 || warmPeers.has(thief, demand.researcher())) {
      return true;
    }
    long nowMs = env.clock().nowMs();
    OnOffer offer = offers.getOrDefault(demand.job().id(), new OnOffer(nowMs, true));
    if (offer.isUnheld() && isFirstOfItsResearcher(demand)) {
      return true;
    }
    long fromMs =
        Math.max(
            offer.sinceMs() + waitMs(offer, demand),
            idleSinceMs + Math.min(startMs(), LONGEST_IDLE_MS));
    if (fromMs > nowMs) {
      earliestTimer.ringBy(fromMs);
    }
    return fromMs <= nowMs;
  }

  /** From when a cold peer may have the job's tasks, if no peer has them yet. */
  long strangersFromMs(Demand demand) {
    OnOffer offer = offers.get(demand.job().id());
    return offer == null || !offer.isUnheld() || isFirstOfItsResearcher(demand)
        ? Long.MIN_VALUE
        : offer.sinceMs() + waitMs(offer, demand);
  }

  private boolean isFirstOfItsResearcher(Demand demand) {
    return demand.attainedMicros() == 0
        && !warmPeers.has(env.self().peer(), demand.researcher())
        && !warmPeers.hasAny(demand.researcher());
  }

  /** A loan that is late may only be waiting for a start, and a second run would make one more. */
  private long waitMs(OnOffer offer, Demand demand) {
    if (!offer.isUnheld()) {
      return Timings.STARTS_OF_PATIENCE * startMs();
    }
    long payingMs = PAYING_STARTS * startMs();
    long longestMs =
        members.size() > Lifelines.SMALL_GRID ? LONGEST_WAIT_IN_LARGE_GRID_MS : LONGEST_WAIT_MS;
    return demand.attainedMicros() / 1000 >= payingMs ? 0 : Math.min(payingMs, longestMs);
  }

  private long startMs() {
    return env.workers().tenants().startMs();
  }
}
