import quarry.api.Step;
import quarry.api.Task;

/**
 * Which of {@code openings} positions of a random game the player to move wins. It lasts {@code
 * moves} more moves, each a choice of three, and a search stops at the first winning one. The last
 * {@code plainMoves} are searched within one task.
 */
public record Duel(int openings, int moves, int plainMoves, long seed) implements Task<String> {
  /** Solves p = (1 - p)^3, so that positions are as open at every level as at the end. */
  private static final long LOSING_ENDS = (long) (0.31767219617 * (1L << 53));

  @Override
  public Step<String> run() {
    return Step.all(openings, i -> new Position(after(seed, i), moves, plainMoves))
        .then(losses -> Step.done(losses.stream().map(Duel::verdict).reduce("", String::concat)));
  }

  /** The sequential program. */
  public String plain() {
    String verdicts = "";
    for (int i = 0; i < openings; i++) {
      verdicts += verdict(loses(after(seed, i), moves));
    }
    return verdicts;
  }

  /** Whether the player to move loses. */
  record Position(long key, int moves, int plainMoves) implements Task<Boolean> {
    @Override
    public Step<Boolean> run() {
      if (moves <= plainMoves) {
        return Step.done(loses(key, moves));
      }
      return Step.any(3, move -> new Position(after(key, move), moves - 1, plainMoves))
          .then(otherLoses -> Step.done(!otherLoses));
    }
  }

  private static boolean loses(long key, int moves) {
    if (moves == 0) {
      return key >>> 11 < LOSING_ENDS;
    }
    for (int move = 0; move < 3; move++) {
      if (loses(after(key, move), moves - 1)) {
        return false;
      }
    }
    return true;
  }

  private static long after(long key, int move) {
    long x = (key + move + 1) * 0x9E3779B97F4A7C15L;
    x = (x ^ (x >>> 32)) * 0xD6E8FEB86659FD93L;
    return x ^ (x >>> 32);
  }

  private static String verdict(boolean loses) {
    return loses ? "L" : "W";
  }
}
