package quarry.core.checks;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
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

  /** When each peer was first sent something to which it has said nothing, not even a refusal. */
  private final Map<PeerId, Long> unansweredMs = new HashMap<>();

  private long lastSilenceMs = Long.MIN_VALUE;
  private long heardMs = Long.MIN_VALUE;
  private long ranOutMs = Long.MAX_VALUE;
  private long nextRoundMs = Long.MAX_VALUE;
  private long pausedUntilMs = Long.MIN_VALUE;

  VoterRounds(Clock clock) {
    this.clock = clock;
    sinceMs = clock.nowMs();
  }

  void heard(Person person) {
    heard.add(person);
    heardMs = clock.nowMs();
  }

  /** Whether it has asked everyone, and heard nobody new for so long. */
  boolean isSpentFor(long ms) {
    return ranOutFor(ms) && heardMs <= clock.nowMs() - ms;
  }

  void tried(Person person) {
    tried.add(person);
  }

  void contacted(PeerId peer) {
    unansweredMs.putIfAbsent(peer, clock.nowMs());
  }

  void replied(PeerId peer) {
    Long askedMs = unansweredMs.remove(peer);
    if (askedMs != null && clock.nowMs() - askedMs >= GridReach.SILENCE_MS) {
      lastSilenceMs = Math.max(lastSilenceMs, askedMs);
    }
  }

  /** When the last of those was asked who kept silent for long, or have so far for {@code ms}. */
  OptionalLong lastSilence(long ms) {
    return LongStream.concat(
            LongStream.of(lastSilenceMs), unansweredMs.values().stream().mapToLong(it -> it))
        .filter(it -> it > Long.MIN_VALUE && it <= clock.nowMs() - ms)
        .max();
  }

  boolean isSilent(PeerId peer) {
    return unansweredMs.containsKey(peer);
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

  boolean isResting() {
    return nextRoundMs != Long.MAX_VALUE;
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
