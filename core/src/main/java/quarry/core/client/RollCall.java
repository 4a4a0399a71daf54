package quarry.core.client;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import quarry.core.kernel.Clock;
import quarry.wire.ClientRequest;

/**
 * Which gateways are silent. Most may be behind firewalls, and an errand has time to wait for only
 * a few, so after one silence all are asked at once for a sign of life. The question is an empty
 * request, which a peer refuses at no cost.
 */
final class RollCall {
  /** Under the shortest patience, so that the silent are known when an errand next moves on. */
  static final long GRACE_MS = 800;

  private static final int MOST_AT_ONCE = 64;
  private static final long SOONEST_AGAIN_MS = 2_000;
  private static final long SILENT_AGAIN_MS = 10_000;

  private final Gateways gateways;
  private final Clock clock;
  private final BitSet silent = new BitSet();
  private final Map<Integer, Long> calledMs = new HashMap<>();

  RollCall(Gateways gateways, Clock clock) {
    this.gateways = gateways;
    this.clock = clock;
  }

  boolean isSilent(int gateway) {
    return silent.get(gateway);
  }

  void heard(int gateway) {
    silent.clear(gateway);
  }

  /** It has kept the client waiting, and so may the others. */
  void missed(int gateway) {
    silent.set(gateway);
    int count = gateways.count();
    for (int i = 1; i < count && i <= MOST_AT_ONCE; i++) {
      call((gateway + i) % count, SOONEST_AGAIN_MS);
    }
  }

  /** A request has come to nothing, so the silent may be needed. */
  void recallSilent() {
    silent.stream().limit(MOST_AT_ONCE).forEach(gateway -> call(gateway, SOONEST_AGAIN_MS));
  }

  /** This gateway or the next that is not silent. If all are, it is this one. */
  int firstFrom(int gateway) {
    int count = gateways.count();
    for (int i = 0; i < count; i++) {
      int next = (gateway + i) % count;
      if (!isSilent(next)) {
        return next;
      }
      // Or a client would be left with ever fewer gateways, and at last with a liar alone.
      if (i < MOST_AT_ONCE) {
        call(next, SILENT_AGAIN_MS);
      }
    }
    return gateway % count;
  }

  private void call(int gateway, long gapMs) {
    Long lastMs = calledMs.get(gateway);
    if (lastMs != null && clock.nowMs() - lastMs < gapMs) {
      return;
    }
    calledMs.put(gateway, clock.nowMs());
    Clock.Timer late = clock.after(GRACE_MS, () -> silent.set(gateway));
    gateways.send(
        gateway,
        ClientRequest.getDefaultInstance(),
        reply -> {
          late.cancel();
          if (reply != null) {
            heard(gateway);
          }
        });
  }
}
