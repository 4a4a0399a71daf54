package quarry.core.checks;

import java.util.HashSet;
import java.util.Set;
import quarry.core.identity.Person;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;

/**
 * Whom one inquiry may still ask. It asks each person once in a round, and rests between rounds,
 * for longer as it ages.
 */
final class Turnout {
  /** A rest is this part of the inquiry's age. */
  private static final int AGE_PER_REST = 8;

  private final Clock clock;
  private final long sinceMs;

  /** People who have answered, or are a party to the dispute. */
  private final Set<Person> heard = new HashSet<>();

  /** People who were engaged, refused or stayed silent in this round. */
  private final Set<Person> tried = new HashSet<>();

  private long ranOutMs = Long.MAX_VALUE;
  private long nextRoundMs = Long.MAX_VALUE;
  private long pausedUntilMs = Long.MIN_VALUE;

  Turnout(Clock clock) {
    this.clock = clock;
    sinceMs = clock.nowMs();
  }

  void heard(Person person) {
    heard.add(person);
  }

  void tried(Person person) {
    tried.add(person);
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
