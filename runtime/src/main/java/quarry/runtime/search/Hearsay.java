package quarry.runtime.search;

/**
 * One thread's view of the claims that a team has made. It shares the room of {@link Scores}, under
 * other keys, so nothing that is signed ever sees it. An entry holds in its term, and later is
 * advice.
 */
final class Hearsay {
  // What was found last.
  int least;
  int most;
  int move;
  int effort;
  int term;

  private final Table.Cursor table;
  private final long salt;

  Hearsay(Tables tables, long salt) {
    table = tables.large().cursor();
    this.salt = salt;
  }

  boolean find(long key) {
    boolean isFound = table.find(salt, key ^ salt);
    least = (int) (table.value >> Integer.SIZE);
    most = (int) table.value;
    move = table.kind - 1;
    effort = table.effort;
    term = table.height;
    return isFound;
  }

  boolean decides(int above) {
    return least > above || most <= above;
  }

  /** Believes the claim for that term. */
  void put(Claim claim, int inTerm) {
    boolean isKnown = find(claim.key()) && term == inTerm;
    if (!isKnown || (claim.isLower() ? claim.bound() > most : claim.bound() < least)) {
      least = -Visit.BEYOND;
      most = Visit.BEYOND;
      move = Ply.NONE;
    }
    move = claim.isLower() && claim.bound() > least ? claim.move() : move;
    least = claim.isLower() ? Math.max(least, claim.bound()) : least;
    most = claim.isLower() ? most : Math.min(most, claim.bound());
    long bounds = ((long) least << Integer.SIZE) | Integer.toUnsignedLong(most);
    long work = fuelOf(Math.max(claim.effort(), Claims.FIRST_EFFORT));
    table.put(salt, claim.key() ^ salt, bounds, move + 1, inTerm, work);
  }

  /** The least fuel that has that logarithm. */
  static long fuelOf(int effort) {
    return 1L << Math.min(effort, 56) >> 1;
  }
}
