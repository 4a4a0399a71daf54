package quarry.runtime.search;

import org.jspecify.annotations.Nullable;
import quarry.wire.Outcome;

/** A position whose moves are being searched. One object serves all those at its depth in turn. */
final class Ply {
  static final int NONE = -1;

  Object position = this;
  Object[] moves = {};
  int above;

  // The moves to search, and the one at hand.
  int first;
  int end;
  int move;

  /** The move that has got more than {@link #above}, if one has. */
  int refutation = NONE;

  /** Among the moves so far. An endless one outweighs one that is unknown. */
  @Nullable Outcome failure;

  long openedFuel;

  /** The fuel of the visits to this position and those above it. A cut keeps none of that. */
  long lineFuel;

  /** It is on no given line and has all its moves, so its answer is all that the step needs. */
  boolean isWhole;

  void open(Object position, int above, Object[] moves, int first, int end) {
    this.position = position;
    this.above = above;
    this.moves = moves;
    this.first = first;
    this.end = end;
    refutation = NONE;
    failure = null;
  }
}
