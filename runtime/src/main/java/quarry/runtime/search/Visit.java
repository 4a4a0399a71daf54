package quarry.runtime.search;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.api.Minimax;
import quarry.wire.Outcome;
import quarry.wire.SearchTask;

/**
 * Asks a game's rules about one position. Each method says whether the author's code ran through.
 */
final class Visit {
  /** A longer line fails, so that a game which can go round in circles still has an outcome. */
  static final int MAX_PLIES = 1000;

  /** The highest rank of a score: see {@link #rankOf}. */
  static final int BEYOND = Minimax.MAX_SCORE + 1;

  int least;
  int most;
  Object[] moves = {};

  /** Whether the author gave the limit itself as one of those bounds. */
  boolean isLimitABound;

  /** If there are no moves. */
  int score;

  /** So far. */
  long failures;

  /** Whether a heavy visit throws {@link Calls.Heavy}, and so does not count as a failure. */
  boolean stopsIfHeavy;

  private final Minimax<Object> game;
  private final Calls calls;
  private final boolean isCapped;
  private final boolean hasLeast;
  private final boolean hasMost;
  private @Nullable Throwable thrown;
  private @Nullable Object failed;

  Visit(Minimax<Object> game, SearchStep step) {
    this.game = game;
    calls = step.calls;
    isCapped = step.task.getCapped();
    hasLeast = overrides(game, "atLeast");
    hasMost = overrides(game, "atMost");
  }

  private static boolean overrides(Minimax<Object> game, String name) {
    return Arrays.stream(game.getClass().getMethods())
        .anyMatch(it -> it.getName().equals(name) && it.getDeclaringClass() != Minimax.class);
  }

  /**
   * What a search compares in place of a score. All scores beyond the limit share one rank, so a
   * score within it is exact, whatever the rest. In a capped game that rank changes places with the
   * limit's own. A win of the limit then ends the search, and a larger one is still not taken for
   * it. The rank of a rank is its score again.
   */
  int rankOf(int score) {
    int rank = Math.clamp(score, -BEYOND, BEYOND);
    boolean changesPlaces = isCapped && Math.abs(rank) >= Minimax.MAX_SCORE;
    return changesPlaces ? Integer.signum(rank) * (Minimax.MAX_SCORE + BEYOND) - rank : rank;
  }

  boolean bounds(Object held) {
    if (!hasLeast && !hasMost) {
      least = -BEYOND;
      most = BEYOND;
      return true;
    }
    Object position = null;
    calls.begin();
    try {
      position = calls.open(held);
      int low = game.atLeast(position);
      position = hasLeast && hasMost ? calls.reopen(held, position) : position;
      int high = game.atMost(position);
      isLimitABound = low == -Minimax.MAX_SCORE || high == Minimax.MAX_SCORE;
      // The limit must not cut a larger score in silence.
      least = low <= -Minimax.MAX_SCORE ? -BEYOND : rankOf(low);
      most = high >= Minimax.MAX_SCORE ? BEYOND : Math.max(rankOf(high), least);
      calls.end();
      return true;
    } catch (Throwable e) {
      return fail(e, position);
    }
  }

  boolean moves(Object held) {
    Object position = null;
    calls.begin();
    try {
      position = calls.open(held);
      moves = calls.holdAll(game.moves(position));
      if (moves.length == 0) {
        position = calls.reopen(held, position);
        score = rankOf(game.score(position));
      }
      calls.end();
      return true;
    } catch (Throwable e) {
      return fail(e, position);
    }
  }

  Outcome failure(Engine engine, SearchTask shows) {
    return engine.failure(Objects.requireNonNull(thrown), failed, shows);
  }

  private boolean fail(Throwable caught, @Nullable Object position) {
    thrown = calls.failed(caught);
    if (stopsIfHeavy && calls.wasHeavy) {
      throw new Calls.Heavy();
    }
    failures++;
    failed = position;
    return false;
  }
}
