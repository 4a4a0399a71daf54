package quarry.core.client;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.core.kernel.Clock;
import quarry.wire.ClientRequest;

/**
 * Which gateways answer. Most may be behind firewalls, and an errand has time to wait for only a
 * few, so after one silence the others are asked for a sign of life. The question is an empty
 * request, which a peer refuses at no cost. Many dials at once would fill a slow link, so they go
 * in growing waves, which stop at a few answers.
 */
final class RollCall {
  /** Under the shortest patience, so that the silent are known when an errand next moves on. */
  static final long GRACE_MS = 800;

  private static final int MOST_AT_ONCE = 64;
  private static final int FIRST_WAVE = 4;
  private static final int ENOUGH_ANSWERS = 2;
  private static final long WAVE_MS = 600;
  private static final long SOONEST_AGAIN_MS = 2_000;
  private static final long SILENT_AGAIN_MS = 10_000;

  private final Gateways gateways;
  private final Clock clock;
  private final BitSet silent = new BitSet();
  private final BitSet answering = new BitSet();
  private final Map<Integer, Long> calledMs = new HashMap<>();
  private final Set<Integer> waiting = new LinkedHashSet<>();
  private boolean isCalling;

  RollCall(Gateways gateways, Clock clock) {
    this.gateways = gateways;
    this.clock = clock;
  }

  boolean isSilent(int gateway) {
    return silent.get(gateway);
  }

  /** Whether it is silent, or has yet to answer while another is silent. */
  boolean isDoubtful(int gateway) {
    return !silent.isEmpty() && !answering.get(gateway);
  }

  void heard(int gateway) {
    silent.clear(gateway);
    answering.set(gateway);
  }

  /** It has kept the client waiting, and so may the others. */
  void missed(int gateway) {
    markSilent(gateway);
    int count = gateways.count();
    for (int i = 1; i < count && i <= MOST_AT_ONCE; i++) {
      call((gateway + i) % count, SOONEST_AGAIN_MS);
    }
  }

  /** A request has come to nothing, so the silent may be needed. */
  void recallSilent() {
    silent.stream().limit(MOST_AT_ONCE).forEach(gateway -> call(gateway, SOONEST_AGAIN_MS));
  }

  /** This gateway or the next that is not doubtful, or else not silent. If all are, this one. */
  int firstFrom(int gateway) {
    int count = gateways.count();
    for (int i = 0; i < count; i++) {
      int next = (gateway + i) % count;
      if (!isDoubtful(next)) {
        return next;
      }
      // Or a client would be left with ever fewer gateways, and at last with a liar alone.
      if (i < MOST_AT_ONCE) {
        call(next, SILENT_AGAIN_MS);
      }
    }
    int untried = silent.nextClearBit(gateway % count);
    if (untried >= count) {
      untried = silent.nextClearBit(0);
    }
    return untried < count ? untried : gateway % count;
  }

  private void markSilent(int gateway) {
    silent.set(gateway);
    answering.clear(gateway);
  }

  private void call(int gateway, long gapMs) {
    if (lastCalledMs(gateway) > clock.nowMs() - gapMs) {
      return;
    }
    if (answering.get(gateway) && gateways.isConnected(gateway)) {
      send(gateway, () -> {});
      return;
    }
    waiting.add(gateway);
    if (!isCalling) {
      isCalling = true;
      clock.after(0, () -> wave(FIRST_WAVE, new BitSet()));
    }
  }

  private long lastCalledMs(int gateway) {
    return calledMs.getOrDefault(gateway, Long.MIN_VALUE);
  }

  private void wave(int size, BitSet answered) {
    if (waiting.isEmpty() || answered.cardinality() >= ENOUGH_ANSWERS) {
      waiting.clear();
      isCalling = false;
      return;
    }
    // The longest unasked go first, so that the same few cannot end every roll call.
    List<Integer> next =
        waiting.stream().sorted(Comparator.comparingLong(this::lastCalledMs)).limit(size).toList();
    next.forEach(gateway -> send(gateway, () -> answered.set(gateway)));
    clock.after(WAVE_MS, () -> wave(Math.min(2 * size, MOST_AT_ONCE), answered));
  }

  private void send(int gateway, Runnable onAnswer) {
    waiting.remove(gateway);
    calledMs.put(gateway, clock.nowMs());
    Clock.Timer late = clock.after(GRACE_MS, () -> markSilent(gateway));
    gateways.send(
        gateway,
        ClientRequest.getDefaultInstance(),
        reply -> {
          late.cancel();
          if (reply == null) {
            answering.clear(gateway);
          } else {
            heard(gateway);
            onAnswer.run();
          }
        });
  }
}
