package quarry.runtime.search;

/**
 * Chooses the number that a game's next probe asks about, given the author's bounds on the score.
 *
 * <p>Only the two probes beside the score prove it. On one thread the others cost little, since
 * they fill the table for those. On a grid each is searched by other workers, and checked. So the
 * probes go outwards from 0, near which the positions lie that are hard to solve.
 *
 * <p>The choice decides which failure a search reports, so it may depend on no worker's table.
 */
record Thresholds(int atLeast, int atMost) {
  /** In a range this narrow the author's bounds prune, so probes near its ends are cheap. */
  private static final int NARROW = 64;

  /** At least {@code least}, and below {@code most}. */
  int within(long least, long most) {
    long middle = least + (most - least) / 2;
    if ((long) atMost - atLeast <= NARROW) {
      // A quick win takes far less to find than any win does, so the outer quarters go first.
      int low = atLeast / 2 - 1;
      int high = atMost / 2;
      if (most <= low || least > high) {
        return (int) middle;
      } else if (least <= low || most > high) {
        return least <= low ? low : high;
      }
    }
    return (int)
        (least > 0
            ? Math.min(middle, 2 * least - 1)
            : most > 0 ? 0 : Math.max(middle, Math.min(-1, 2 * most)));
  }
}
