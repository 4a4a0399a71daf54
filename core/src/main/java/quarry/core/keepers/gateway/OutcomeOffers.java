package quarry.core.keepers.gateway;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.ValuePins;
import quarry.wire.Fact;
import quarry.wire.KeepersMessage.Tell;
import quarry.wire.Motion;

/** What one gateway's inquiry has heard of a job's undecided outcome, and whether to pass it on. */
final class OutcomeOffers {
  /** Long enough for keepers to restart, or for a hand-over, so that those show only the end. */
  private static final long WITHOUT_QUORUM_MS = 30_000;

  /** A quorum may answer, and still not decide. This and the time to copy the value show that. */
  private static final long WITH_QUORUM_MS = 120_000;

  private static final long SLOW_BYTES_PER_MS = 128;

  private final KeeperContext keeperContext;
  private final boolean orVoided;
  private final Map<PeerId, Long> waitedMs = new LinkedHashMap<>();
  private final Set<PeerId> pulled = new HashSet<>();
  private @Nullable Fact outcome;

  OutcomeOffers(KeeperContext keeperContext, boolean orVoided) {
    this.orVoided = orVoided;
    this.keeperContext = keeperContext;
  }

  /** Returns whether to ask that peer for the outcome. Throws on a forged one. */
  boolean hear(Chain chain, PeerId from, Tell tell) {
    if (tell.getUndecidedMs() < WITHOUT_QUORUM_MS) {
      return false;
    }
    if (outcome == null && tell.hasUndecided()) {
      chain.requireEnding(Motion.newBuilder().setOutcome(tell.getUndecided()).build());
      if (!orVoided && keeperContext.gate().isVoid(chain.job(), tell.getUndecided())) {
        return false;
      }
      outcome = tell.getUndecided();
    }
    waitedMs.put(from, tell.getUndecidedMs());
    // It may be large, so just enough are asked for one to be honest.
    return outcome == null && pulled.size() <= liars(chain) && pulled.add(from);
  }

  boolean isPulling(PeerId peer) {
    return outcome == null && pulled.contains(peer);
  }

  /** Whether an outcome is on its way that might be passed on. */
  boolean isAwaited(Chain chain, boolean hasQuorum) {
    return outcome == null && !pulled.isEmpty() && isDue(chain, hasQuorum, 0);
  }

  /** The outcome, if the client is to be shown it. */
  @Nullable Fact due(Chain chain, boolean hasQuorum) {
    return outcome != null
            && isDue(chain, hasQuorum, ValuePins.bytesOf(outcome.getOutcome().getPayloadsList()))
        ? outcome
        : null;
  }

  List<PeerId> holders() {
    return List.copyOf(waitedMs.keySet());
  }

  /** While a quorum answers, the liars' word is not enough. */
  private boolean isDue(Chain chain, boolean hasQuorum, long valueBytes) {
    long patienceMs = WITH_QUORUM_MS + valueBytes / SLOW_BYTES_PER_MS;
    return !hasQuorum
        || waitedMs.values().stream().filter(ms -> ms >= patienceMs).count() > liars(chain);
  }

  private static int liars(Chain chain) {
    return Math.max(1, chain.committee().shape().lying());
  }
}
