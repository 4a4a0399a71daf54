package quarry.core.checks;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Repeater;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Members;
import quarry.wire.CheckMessage;

/**
 * Tells whether this peer reaches at least half of those who were lately in the grid. Machines with
 * one bug may be cut off together, and then a panel is no random draw. See journal/small-sides.md.
 */
final class GridReach {
  /** A peer that can be reached has answered by then, or said that it is still at work. */
  static final long SILENCE_MS = 2 * Timings.STILL_WANTED_MS;

  /** After so many, those who are left count as the grid. */
  private static final int PEAK_MINUTES = 15;

  /** After a split, the list takes so long to have everyone again. */
  private static final long RETURN_MS = 10_000;

  private static final int COUNTS_PER_MINUTE = 12;

  /** A side with a fifth of the grid passes one poll in a thousand. */
  private static final int POLLED = 24;

  private static final class Poll {
    final long id;
    final long sinceMs;
    final Set<PeerId> silent = new LinkedHashSet<>();
    int lacking;

    Poll(long id, long sinceMs) {
      this.id = id;
      this.sinceMs = sinceMs;
    }
  }

  private final Env env;
  private final Members members;

  /** The grid's largest size in each of the last minutes. */
  private final int[] peaks = new int[PEAK_MINUTES + 1];

  /**
   * The same with those who had said goodbye. They are not cut off, so the peak is without them.
   */
  private final int[] peaksWithLeavers = new int[PEAK_MINUTES + 1];

  private long counts;
  private @Nullable Poll poll;
  private long reachedMs = Long.MIN_VALUE;
  private long cutOffMs = Long.MIN_VALUE;

  GridReach(Env env, Members members) {
    this.env = env;
    this.members = members;
    // An idle peer counts too, since its first work may come when it is cut off already.
    new Repeater(env.clock(), () -> 60_000 / COUNTS_PER_MINUTE, () -> true, this::age).keepGoing();
  }

  void count() {
    peaks[minute()] = Math.max(peaks[minute()], members.size());
    peaksWithLeavers[minute()] =
        Math.max(peaksWithLeavers[minute()], members.size() + members.shutDown());
    cutOffMs = hasHalved() ? env.clock().nowMs() + RETURN_MS : cutOffMs;
  }

  /** Whether over half of the grid is known to have gone. */
  boolean hasHalved() {
    return 2 * members.size() < peak();
  }

  boolean wasCutOffSince(long sinceMs) {
    return cutOffMs >= sinceMs || hasHalved();
  }

  /** Whether a poll has shown that since then. If not, one is under way, or would be in vain. */
  boolean hasReachedHalfSince(long sinceMs, Job job) {
    if (wasCutOffSince(env.clock().nowMs())) {
      return false;
    }
    long fromMs = Math.max(sinceMs, cutOffMs);
    if (reachedMs < fromMs && poll == null) {
      startPoll(job);
    }
    return reachedMs >= fromMs;
  }

  /** Says whether that reply has ended a poll. */
  boolean replied(PeerId from, long inquiry) {
    Poll open = poll;
    if (open == null || open.id != inquiry || !open.silent.remove(from) || --open.lacking > 0) {
      return false;
    }
    reachedMs = open.sinceMs;
    poll = null;
    return true;
  }

  /** The list is slow to lose the silent. It asks for bids, which every release answers. */
  private void startPoll(Job job) {
    Poll next = new Poll(env.random().nextLong(), env.clock().nowMs());
    members.sample(POLLED, _ -> true).forEach(member -> next.silent.add(member.peer()));
    next.lacking =
        Math.ceilDiv(peak() * (next.silent.size() + 1), 2 * Math.max(1, members.size())) - 1;
    if (next.lacking <= 0) {
      reachedMs = next.sinceMs;
      return;
    }
    poll = next;
    CheckMessage.Builder ask = CheckMessage.newBuilder().setInquiry(next.id);
    ask.getAskBuilder().setResearcher(job.owner().bytes()).setCollusion(job.collusion());
    next.silent.forEach(peer -> WorkMessages.send(env, peer, ask));
    env.clock().after(SILENCE_MS, () -> expire(next));
  }

  private void expire(Poll late) {
    if (poll == late) {
      poll = null;
      cutOffMs = env.clock().nowMs() + RETURN_MS;
    }
  }

  private void age() {
    if (++counts % COUNTS_PER_MINUTE == 0) {
      peaks[minute()] = 0;
      peaksWithLeavers[minute()] = 0;
    }
    count();
  }

  private int minute() {
    return (int) (counts / COUNTS_PER_MINUTE % peaks.length);
  }

  /** The grid's size, with those who may only be cut off. */
  int peak() {
    int stayers = Arrays.stream(peaksWithLeavers).max().orElseThrow() - members.shutDown();
    return Math.max(members.size(), Math.min(Arrays.stream(peaks).max().orElseThrow(), stayers));
  }
}
