package quarry.runtime.search;

import java.util.Arrays;
import java.util.List;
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

  int least;
  int most;
  Object[] moves = {};

  /** If there are no moves. */
  int score;

  /** So far. */
  long failures;

  private final Minimax<Object> game;
  private final Calls calls;
  private final boolean hasBounds;
  private @Nullable Throwable thrown;
  private @Nullable Object failed;

  Visit(Minimax<Object> game, Calls calls) {
    this.game = game;
    this.calls = calls;
    hasBounds =
        Arrays.stream(game.getClass().getMethods())
            .filter(method -> List.of("atLeast", "atMost").contains(method.getName()))
            .anyMatch(method -> method.getDeclaringClass() != Minimax.class);
  }

  boolean bounds(Object held) {
    if (!hasBounds) {
      least = -Minimax.MAX_SCORE;
      most = Minimax.MAX_SCORE;
      return true;
    }
    Object position = null;
    calls.begin();
    try {
      position = calls.open(held);
      least = Math.clamp(game.atLeast(position), -Minimax.MAX_SCORE, Minimax.MAX_SCORE);
      most = Math.clamp(game.atMost(position), least, Minimax.MAX_SCORE);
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
      score = moves.length == 0 ? game.score(position) : 0;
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
    failures++;
    failed = position;
    return false;
  }
}
