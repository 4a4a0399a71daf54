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

  /** Stands for every score above the limit. So a score within it is exact, whatever the rest. */
  static final int BEYOND = Minimax.MAX_SCORE + 1;

  int least;
  int most;
  Object[] moves = {};

  /** If there are no moves. */
  int score;

  /** So far. */
  long failures;

  /** Whether a heavy visit throws {@link Calls.Heavy}, and so does not count as a failure. */
  boolean stopsIfHeavy;

  private final Minimax<Object> game;
  private final Calls calls;
  private final boolean hasLeast;
  private final boolean hasMost;
  private @Nullable Throwable thrown;
  private @Nullable Object failed;

  Visit(Minimax<Object> game, Calls calls) {
    this.game = game;
    this.calls = calls;
    hasLeast = overrides(game, "atLeast");
    hasMost = overrides(game, "atMost");
  }

  private static boolean overrides(Minimax<Object> game, String name) {
    return Arrays.stream(game.getClass().getMethods())
        .anyMatch(it -> it.getName().equals(name) && it.getDeclaringClass() != Minimax.class);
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
      // The limit itself is what the methods give for no bound.
      least = low <= -Minimax.MAX_SCORE ? -BEYOND : Math.min(low, BEYOND);
      most = high >= Minimax.MAX_SCORE ? BEYOND : Math.max(high, least);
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
        score = game.score(position);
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
