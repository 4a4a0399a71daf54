package quarry.api;

import java.util.List;

/**
 * The rules of a game in which two players move in turn, for {@link Step#score} and {@link
 * Step#bestMove} to solve. A score is always that of the player who is to move, and the other's is
 * its negative. The runtime does the alpha-beta search, and keeps a table of positions.
 *
 * <p>Write it as a record, whose data is read-only: it may hold arrays, but no collection that can
 * change. Each call gets its own copy of the position, but for the game's objects in it, so keep
 * positions small. A record of numbers is the fastest.
 *
 * @param <P> the type of a position
 */
public interface Minimax<P> {
  /** A search fails if the game's score is above this, or below its negative. */
  int MAX_SCORE = 1_000_000_000;

  /** The positions that the player can move to, the most promising first. None ends the game. */
  List<P> moves(P position);

  /** The score of a position that has no moves. */
  int score(P position);

  /** The player is sure of this much. A lower score counts as this. The default is no bound. */
  default int atLeast(P position) {
    return -Integer.MAX_VALUE;
  }

  /**
   * The player can get no more than this. A higher score counts as this. The default is no bound.
   */
  default int atMost(P position) {
    return Integer.MAX_VALUE;
  }
}
