package quarry.core.transfer;

import java.util.List;
import java.util.function.IntPredicate;
import quarry.core.identity.PeerId;

/**
 * Which parts a download may fetch from other campuses. While its neighbours supply it, that is
 * left to the campus's few importers, who divide the parts by rendezvous hashing. Otherwise it is
 * all.
 */
final class RemoteFetchPolicy {
  private static final long SUPPLIED_FOR_MS = 500;

  private final PeerId self;
  private long suppliedUntilMs = Long.MIN_VALUE;
  boolean isImporter;

  RemoteFetchPolicy(PeerId self) {
    this.self = self;
  }

  void gotPartFrom(Source source, long tookMs, long nowMs) {
    if (source.distance == Distance.SAME_CAMPUS && source.stock == Source.Stock.GROWING) {
      suppliedUntilMs = nowMs + SUPPLIED_FOR_MS + Math.min(tookMs, SUPPLIED_FOR_MS);
    }
  }

  boolean allowsAny(long nowMs) {
    return isImporter || nowMs >= suppliedUntilMs;
  }

  IntPredicate allowed(List<Source> usable, long nowMs) {
    if (!isImporter || nowMs >= suppliedUntilMs) {
      return _ -> nowMs >= suppliedUntilMs;
    }
    long[] others =
        usable.stream()
            .filter(it -> it.imports && it.distance == Distance.SAME_CAMPUS && it.failures == 0)
            .mapToLong(it -> it.peer.key().a())
            .toArray();
    return part -> {
      for (long other : others) {
        if (score(other, part) > score(self.key().a(), part)) {
          return false;
        }
      }
      return true;
    };
  }

  private static long score(long peer, int part) {
    return (peer | 1) * ((part * 0x9E3779B97F4A7C15L) >>> 16);
  }
}
