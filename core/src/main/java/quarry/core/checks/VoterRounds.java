package quarry.core.checks;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;

/**
 * Whom one inquiry may still ask. It asks each person once in a round, and rests between rounds,
 * for longer as it ages.
 */
final class VoterRounds {
  /** A rest is this part of the inquiry's age. */
  private static final int AGE_PER_REST = 8;

  private final Clock clock;
  private final long sinceMs;

  /** People who have answered, or are a party to the dispute. */
  private final Set<Person> heard = new HashSet<>();

  /** People who were engaged, refused or stayed silent in this round. */
  private final Set<Person> tried = new HashSet<>();

  /** Whether each peer that was sent anything has said anything since, if only to refuse. */
  private final Map<PeerId, Boolean> hasReplied = new HashMap<>();

  private boolean isContested;
  private long ranOutMs = Long.MAX_VALUE;
  private long nextRoundMs = Long.MAX_VALUE;
  private long pausedUntilMs = Long.MIN_VALUE;

  VoterRounds(Clock clock) {
    this.clock = clock;
    sinceMs = clock.nowMs();
  }

  void heard(Person person) {
    heard.add(person);
  }

  void tried(Person person) {
    tried.add(person);
  }

  void contacted(PeerId peer) {
    hasReplied.putIfAbsent(peer, false);
  }

  void replied(PeerId peer) {
    hasReplied.replace(peer, true);
  }

  /** Bids from before the first dissent say nothing of who is in reach of the panel. */
  void dissented(Predicate<PeerId> isVoter) {
    if (!isContested) {
      isContested = true;
      hasReplied.keySet().removeIf(isVoter.negate());
    }
  }

  /** How many more peers have replied than have not. */
  int replyMargin() {
    return hasReplied.values().stream().mapToInt(it -> it ? 1 : -1).sum();
  }

  boolean hasHeard(Person person) {
    return heard.contains(person);
  }

  boolean mayAsk(Person person) {
    return !heard.contains(person) && !tried.contains(person);
  }

  /** Nobody is left in this round. */
  void ranOut() {
    ranOutMs = Math.min(ranOutMs, clock.nowMs());
    nextRoundMs = Math.min(nextRoundMs, clock.nowMs() + restMs());
  }

  /** Begins the next round, if one is due. */
  void advance() {
    if (clock.nowMs() >= nextRoundMs) {
      nextRoundMs = Long.MAX_VALUE;
      tried.clear();
    }
  }

  /** Rests within a round, which in a large grid has no end. */
  void pause() {
    pausedUntilMs = clock.nowMs() + restMs();
  }

  boolean isPaused() {
    return clock.nowMs() < pausedUntilMs;
  }

  boolean isFirstRound() {
    return ranOutMs == Long.MAX_VALUE;
  }

  /** Whether the first round ended at least so long ago. */
  boolean ranOutFor(long ms) {
    return ranOutMs <= clock.nowMs() - ms;
  }

  private long restMs() {
    return Math.clamp(
        (clock.nowMs() - sinceMs) / AGE_PER_REST, Timings.TICK_MS, Timings.LONGEST_REST_MS);
  }
}
