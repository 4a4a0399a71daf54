package quarry.core.keepers.consensus;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Clock;

/**
 * Lets a keeper begin hand-overs only as fast as they are decided. All at once, they would time out
 * on each other's messages. The jobs that have lost most keepers go first.
 */
public final class HandOverQueue {
  private static final int FEWEST_AT_ONCE = 4;
  private static final int MOST_AT_ONCE = 64;

  /** Other keepers' queues begin a little earlier, or end a little later. */
  private static final long CROWDED_AFTER_MS = 3_000;

  /** Until one takes longer, it is waiting for disks and links, and not for other hand-overs. */
  private static final long PROMPT_MS = 700;

  /** One that takes this long is copying files or lacks an heir, and must not hold the rest up. */
  private static final long HOLDS_PLACE_MS = 4_000;

  private record Claim(Reconfiguration handOver, int lost, int turn, long order) {}

  private final Clock clock;
  private final Map<Reconfiguration, Claim> claims = new HashMap<>();
  private final TreeSet<Claim> queue =
      new TreeSet<>(
          Comparator.<Claim>comparingInt(it -> -it.lost())
              .thenComparingInt(Claim::turn)
              // The keeper whose turn came first is working from the other end.
              .thenComparingLong(it -> it.turn() == 0 ? it.order() : -it.order()));
  private final SequencedMap<Reconfiguration, Long> begunMs = new LinkedHashMap<>();
  private int places = 2 * FEWEST_AT_ONCE;
  private long orders;
  private long crowdedUntilMs = Long.MIN_VALUE;

  public HandOverQueue(Clock clock) {
    this.clock = clock;
  }

  public void beat() {
    expect(queue.size());
    while (!begunMs.isEmpty()
        && clock.nowMs() - begunMs.firstEntry().getValue() >= HOLDS_PLACE_MS) {
      end(begunMs.firstEntry().getKey());
    }
  }

  /**
   * Whether hand-overs are waiting for a place. Whatever can wait then leaves the thread to them.
   */
  public boolean isCrowded() {
    return !queue.isEmpty() || clock.nowMs() < crowdedUntilMs;
  }

  /** So many jobs need a hand-over, which this keeper or another will begin. */
  public void expect(int jobs) {
    if (jobs > MOST_AT_ONCE) {
      crowdedUntilMs = clock.nowMs() + CROWDED_AFTER_MS;
    }
  }

  public int waiting() {
    return queue.size();
  }

  /** Says whether it may begin. If not, it is told when to ask again. */
  boolean claim(Reconfiguration handOver, int lost, int turn) {
    Claim earlier = withdraw(handOver);
    if (begunMs.containsKey(handOver) || begunMs.size() < places) {
      begunMs.putIfAbsent(handOver, clock.nowMs());
      return true;
    }
    Claim claim = new Claim(handOver, lost, turn, earlier == null ? orders++ : earlier.order());
    claims.put(handOver, claim);
    queue.add(claim);
    return false;
  }

  boolean isWaiting(Reconfiguration handOver) {
    return claims.containsKey(handOver);
  }

  /** It has been decided, or is no longer needed. */
  void end(Reconfiguration handOver) {
    withdraw(handOver);
    Long sinceMs = begunMs.remove(handOver);
    if (sinceMs != null && !queue.isEmpty()) {
      int change = clock.nowMs() - sinceMs < PROMPT_MS ? 1 : -1;
      places = Math.clamp(places + change, FEWEST_AT_ONCE, MOST_AT_ONCE);
    }
    while (begunMs.size() < places && !queue.isEmpty()) {
      Reconfiguration next = queue.first().handOver();
      withdraw(next);
      next.resume();
    }
  }

  private @Nullable Claim withdraw(Reconfiguration handOver) {
    Claim claim = claims.remove(handOver);
    if (claim != null) {
      queue.remove(claim);
    }
    return claim;
  }
}
