package quarry.core.keepers.depots;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.RateLimit;
import quarry.model.Hash;

/**
 * Says whether a depot fetches something for an asker. Anyone can name a job or a chunk that does
 * not exist, and a fetch in vain costs the keepers far more than the asker.
 */
final class FillRation {
  /** With less of the day's traffic left, a peer needs it for its steps and its other duties. */
  private static final long LEAST_SPARE_BYTES = 1000L << 20;

  /** Of the askers that wait. All members together may have four times as much as one. */
  private static final long OWNER_BYTES = 32L << 20;

  /** What a small one counts for, which bounds their number. */
  private static final long LEAST_CHARGE_BYTES = 128 << 10;

  /** A member may name a new job, or cause a fetch in vain, once in so long after a burst. */
  private static final long RISK_EVERY_MS = 5_000;

  private static final long RISK_BURST_MS = 120_000;

  /** A job's keepers are out of reach once the fetches for so many members have failed in a row. */
  private static final int FAILING_OWNERS = 3;

  /** Then one fetch in so long tries them again, for a member who has not just had that try. */
  private static final long RETRY_MS = 5_000;

  private static final long OWN_RETRY_MS = 20_000;
  private static final int MAX_REMEMBERED = 256;

  /** Since the job's last fetch that succeeded. */
  private static final class Failures {
    /** Who named the job first, until anything of it has come. */
    @Nullable OwnerId namedBy;

    final Lru<OwnerId, Long> latestMs = new Lru<>(MAX_REMEMBERED);
    long retryMs = Long.MIN_VALUE;
  }

  private final LongSupplier clockMs;
  private final Map<OwnerId, Long> openByOwner = new HashMap<>();
  private final Lru<OwnerId, RateLimit> risks = new Lru<>(4 * MAX_REMEMBERED);
  private final Lru<Hash, Failures> jobs = new Lru<>(MAX_REMEMBERED);
  private LongSupplier spareBytes = () -> Long.MAX_VALUE;
  private long openBytes;

  FillRation(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  void readSpareTrafficFrom(LongSupplier bytes) {
    spareBytes = bytes;
  }

  boolean hasTraffic(long bytes) {
    return spareBytes.getAsLong() - bytes >= LEAST_SPARE_BYTES;
  }

  /** Whether this depot takes the job on for the asker, or has done so already. */
  boolean admits(OwnerId asker, Hash job) {
    if (jobs.get(job) == null && riskOf(asker).hasRoom(clockMs.getAsLong())) {
      riskOf(asker).charge(clockMs.getAsLong(), 1);
      jobs.computeIfAbsent(job, _ -> new Failures()).namedBy = asker;
    }
    return jobs.containsKey(job);
  }

  /** Pair each true answer with {@link #close}. */
  boolean open(OwnerId asker, Hash job, long bytes) {
    RateLimit risk = risks.get(asker);
    if (openBytes >= 4 * OWNER_BYTES
        || openByOwner.getOrDefault(asker, 0L) >= OWNER_BYTES
        || (risk != null && !risk.hasRoom(clockMs.getAsLong()))
        || !admits(asker, job)
        || !mayTry(asker, jobs.computeIfAbsent(job, _ -> new Failures()))) {
      return false;
    }
    count(asker, Math.max(bytes, LEAST_CHARGE_BYTES));
    return true;
  }

  void close(OwnerId asker, Hash job, long bytes, boolean hasCome) {
    count(asker, -Math.max(bytes, LEAST_CHARGE_BYTES));
    if (hasCome) {
      reached(job);
    } else {
      jobs.computeIfAbsent(job, _ -> new Failures()).latestMs.put(asker, clockMs.getAsLong());
      riskOf(asker).charge(clockMs.getAsLong(), 1);
    }
  }

  /** Something of the job has come. So it exists, and a stage may go on to name hundreds more. */
  void reached(Hash job) {
    Failures before = jobs.put(job, new Failures());
    if (before != null && before.namedBy != null) {
      riskOf(before.namedBy).charge(clockMs.getAsLong(), -1);
    }
  }

  private boolean mayTry(OwnerId asker, Failures failures) {
    long nowMs = clockMs.getAsLong();
    if (failures.latestMs.size() < FAILING_OWNERS) {
      return true;
    } else if (nowMs < failures.retryMs
        || nowMs - OWN_RETRY_MS < failures.latestMs.getOrDefault(asker, Long.MIN_VALUE)) {
      return false;
    }
    failures.retryMs = nowMs + RETRY_MS;
    return true;
  }

  private void count(OwnerId asker, long bytes) {
    openBytes += bytes;
    openByOwner.merge(asker, bytes, (a, b) -> a + b == 0 ? null : a + b);
  }

  private RateLimit riskOf(OwnerId asker) {
    return risks.computeIfAbsent(asker, _ -> new RateLimit(RISK_EVERY_MS, RISK_BURST_MS));
  }
}
