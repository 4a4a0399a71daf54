package quarry.runtime.search;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads the proof of a probe's step out of the table, as {@link Advice}. That includes what earlier
 * steps found, which a checker would otherwise have to search for.
 */
final class Adviser {
  /** A position is worth advice if it took as much as so many visits. */
  private static final long LEAST_VISITS = 500;

  /** Advice may cost as much as the step did, and some milliseconds more. */
  private static final long SPARE_FUEL = 100_000_000;

  private final Visit visit;
  private final Calls calls;
  private final Scores scores;
  private final int firstPly;
  private final long leastFuel;
  private final long maxFuel;
  private final Advice.Writer writer = new Advice.Writer();
  private final Set<Long> seen = new HashSet<>();

  Adviser(Visit visit, Calls calls, Scores scores, int firstPly) {
    this.visit = visit;
    this.calls = calls;
    this.scores = scores;
    this.firstPly = firstPly;
    leastFuel = LEAST_VISITS * (calls.fuel / Math.max(1, calls.visits));
    maxFuel = 2 * calls.fuel + SPARE_FUEL;
  }

  ByteString advice() {
    return writer.wire();
  }

  /** For the moves to the left of a cut. */
  void beside(List<Ply> line) {
    beside(line, 0);
  }

  private void beside(List<Ply> line, int level) {
    Ply ply = line.get(level);
    among(ply.moves, ply.first, ply.move, ply.above, level);
    if (level + 1 < line.size()) {
      writer.add(level, ply.move, false, () -> beside(line, level + 1));
    }
  }

  /** For a step that has searched some moves of its own position. */
  void below(Ply ply) {
    if (ply.refutation == Ply.NONE) {
      among(ply.moves, ply.first, ply.end, ply.above, 0);
    } else {
      refutedBy(ply.moves, ply.refutation, ply.above, 0);
    }
  }

  /** For one of the positions of a proof, as if they were the moves of one. */
  void about(int number, Object position, int above) {
    writer.add(0, number, false, () -> at(position, above, 1));
  }

  void at(Object position, int above, int level) {
    scores.name(position, above);
    if (writer.isFull()
        || calls.fuel > maxFuel
        || seen.size() == Advice.MAX_MOVES
        || !scores.find(firstPly + level, true)
        || scores.fuel < leastFuel
        || (scores.least <= above && scores.most > above)
        || !seen.add(scores.low)) {
      return;
    }
    boolean isRefuted = scores.least > above;
    int refutation = scores.refutation;
    if (!visit.moves(position)) {
      return;
    } else if (!isRefuted) {
      among(visit.moves, 0, visit.moves.length, above, level);
    } else if (refutation != Ply.NONE) {
      refutedBy(visit.moves, refutation, above, level);
    }
  }

  private void refutedBy(Object[] moves, int move, int above, int level) {
    writer.add(level, move, true, () -> at(moves[move], -above - 1, level + 1));
  }

  private void among(Object[] moves, int first, int end, int above, int level) {
    for (int move = first; move < end; move++) {
      Object position = moves[move];
      writer.add(level, move, false, () -> at(position, -above - 1, level + 1));
    }
  }
}
