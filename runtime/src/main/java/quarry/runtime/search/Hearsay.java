package quarry.runtime.search;

import quarry.api.Minimax;

/**
 * One thread's view of what a team believes about positions. It shares the room of {@link Scores},
 * under other keys, so nothing that is signed ever sees it. A large entry may rest on a claim, and
 * so holds only in its term. Later it is advice. A small one is this worker's own, and stays true.
 */
final class Hearsay {
  /** The term of a small entry. */
  static final int ALWAYS = 0;

  // What was found last.
  int least;
  int most;
  int move;
  int effort;
  int term;

  private final Table.Cursor small;
  private final Table.Cursor large;
  private final long salt;

  Hearsay(Tables tables, long salt) {
    small = tables.small().cursor();
    large = tables.large().cursor();
    this.salt = salt;
  }

  /** Prefers an entry that decides the question. Only if {@code far} is the large table asked. */
  boolean find(long key, int above, boolean far) {
    boolean isFound = small.find(salt, key ^ salt);
    if (isFound) {
      read(small);
    }
    if (far && !(isFound && term == ALWAYS && decides(above)) && large.find(salt, key ^ salt)) {
      read(large);
      return true;
    }
    return isFound;
  }

  boolean decides(int above) {
    return least > above || most <= above;
  }

  /** Keeps what the fields hold, and if {@code far} in the large table too. */
  void put(long key, boolean far) {
    long bounds = ((long) least << Integer.SIZE) | Integer.toUnsignedLong(most);
    long work = fuelOf(effort);
    small.replace(salt, key ^ salt, bounds, move + 1, term, work);
    if (far) {
      large.put(salt, key ^ salt, bounds, move + 1, term, work);
    }
  }

  /** Believes another's claim for that term. */
  void put(Claim claim, int inTerm) {
    boolean isKnown = large.find(salt, claim.key() ^ salt) && large.height == inTerm;
    read(large);
    if (!isKnown || (claim.isLower() ? claim.bound() > most : claim.bound() < least)) {
      least = -Minimax.MAX_SCORE;
      most = Minimax.MAX_SCORE;
      move = Ply.NONE;
    }
    move = claim.isLower() && claim.bound() > least ? claim.move() : move;
    least = claim.isLower() ? Math.max(least, claim.bound()) : least;
    most = claim.isLower() ? most : Math.min(most, claim.bound());
    effort = Math.max(claim.effort(), Claims.FIRST_EFFORT);
    term = inTerm;
    put(claim.key(), true);
  }

  /** The least fuel that has that logarithm. */
  static long fuelOf(int effort) {
    return 1L << Math.min(effort, 56) >> 1;
  }

  private void read(Table.Cursor found) {
    least = (int) (found.value >> Integer.SIZE);
    most = (int) found.value;
    move = found.kind - 1;
    effort = found.effort;
    term = found.height;
  }
}
