package quarry.core.stealing;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.model.Hash;
import quarry.wire.StealingMessage.Pledge;

/** The cores that other peers have pledged to this one. A task goes to them unasked, in one hop. */
final class PledgedCores {
  /** A pledge that is not used this soon is forgotten at both ends. */
  static final long PLEDGE_MS = 3_000;

  /** A busy peer's pledge to a small job is not kept up to date. */
  static final long YIELD_MS = 500;

  /** Speeds that differ by no more than this part count as alike. */
  static final double LIKE_SPEEDS = 0.15;

  private static final int MAX_HANDS = 256;

  /** Lends the thief one task, of that job if one is named, and says of which. */
  interface Lending {
    @Nullable Demand lend(Identity thief, Room room, @Nullable Hash job);
  }

  private static final class Hand {
    final Identity thief;
    final boolean near;
    int cores;
    int mostCores;
    Room room = Room.of(0);
    Pledge last = Pledge.getDefaultInstance();
    @Nullable Hash job;
    long untilMs;

    Hand(Identity thief, boolean near) {
      this.thief = thief;
      this.near = near;
    }

    long speedUpTo(long enough) {
      return last.getSpeed() > 0 ? Math.min(enough, last.getSpeed()) : enough;
    }

    /**
     * Half of each peer, as checks go to all alike; this campus; and where a task has most room.
     */
    int merit() {
      return (2 * cores > mostCores ? 2048 : 0) + (near ? 1024 : 0) + cores;
    }
  }

  private final Env env;
  private final LinkedHashMap<PeerId, Hand> hands = new LinkedHashMap<>(2);

  PledgedCores(Env env) {
    this.env = env;
  }

  void pledged(Identity thief, Pledge pledge) {
    Hash job = pledge.getJobId().isEmpty() ? null : Hash.from(pledge.getJobId());
    Hand hand =
        hands.computeIfAbsent(
            thief.peer(), _ -> new Hand(thief, thief.campus().equals(env.self().campus())));
    boolean adds = job == null && hand.job == null;
    hand.cores = Math.clamp((adds ? hand.cores : 0L) + pledge.getCores(), 0, Thief.MAX_TASKS_ASKED);
    hand.room = new Room(pledge.getHeapMib(), pledge.getFullForList());
    hand.mostCores = Math.max(hand.mostCores, hand.cores);
    hand.last = pledge;
    hand.job = job;
    hand.untilMs = env.clock().nowMs() + (job == null ? PLEDGE_MS : YIELD_MS);
    Quota.trim(hands, MAX_HANDS, each -> each.thief.owner());
  }

  /** Raises an earlier pledge, whose room is free again. */
  void freed(PeerId thief, int cores) {
    Hand hand = hands.get(thief);
    if (hand != null && hand.job == null) {
      pledged(hand.thief, hand.last.toBuilder().setCores(cores).build());
    }
  }

  void unreachable(PeerId peer) {
    hands.remove(peer);
  }

  boolean has(PeerId peer) {
    Hand hand = hands.get(peer);
    return hand != null && hand.cores > 0;
  }

  int peers() {
    long nowMs = env.clock().nowMs();
    return (int)
        hands.values().stream()
            .filter(it -> it.job == null && it.cores > 0 && it.untilMs > nowMs)
            .count();
  }

  int cores() {
    long nowMs = env.clock().nowMs();
    hands.values().removeIf(hand -> hand.untilMs <= nowMs);
    int cores = 0;
    for (Hand hand : hands.values()) {
      cores += hand.cores;
    }
    return cores;
  }

  /** Lends up to so many tasks, to idle cores before busy ones, and says how many it did. */
  int push(int tasks, Lending lending) {
    if (tasks == 0 || cores() == 0) {
      return 0;
    }
    Set<Hand> refused = new HashSet<>();
    long enough = enoughSpeed();
    Comparator<Hand> order =
        Comparator.<Hand, Boolean>comparing(it -> it.job == null)
            .thenComparingLong(it -> it.speedUpTo(enough))
            .thenComparingInt(Hand::merit);
    int lent = 0;
    while (lent < tasks) {
      Hand hand =
          hands.values().stream()
              .filter(it -> it.cores > 0 && !refused.contains(it))
              .max(order)
              .orElse(null);
      if (hand == null) {
        break;
      }
      Demand taken = lending.lend(hand.thief, hand.room, hand.job);
      if (taken != null) {
        hand.room = hand.room.after(taken);
        hand.cores--;
        lent++;
      } else {
        refused.add(hand);
      }
    }
    env.monitor().count("stealing_tasks_pushed", lent);
    return lent;
  }

  /** Whether a peer of this speed is slow, and has a pledged core that is not. */
  boolean outrun(long speed) {
    if (speed == 0 || cores() == 0) {
      return false;
    }
    long enough = enoughSpeed();
    return speed < enough
        && hands.values().stream()
            .anyMatch(it -> it.job == null && it.cores > 0 && it.speedUpTo(enough) == enough);
  }

  /**
   * A round waits for its slowest task. So a peer that is clearly slower than the fastest quarter
   * gets tasks only when the others are full, and is left with checks.
   */
  private long enoughSpeed() {
    long[] speeds =
        hands.values().stream()
            .mapToLong(it -> it.last.getSpeed())
            .filter(it -> it > 0)
            .sorted()
            .toArray();
    return speeds.length == 0
        ? 0
        : (long) ((1 - LIKE_SPEEDS) * (double) speeds[speeds.length * 3 / 4]);
  }
}
