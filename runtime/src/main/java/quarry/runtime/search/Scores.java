package quarry.runtime.search;

import java.util.Arrays;
import quarry.model.Hash;
import quarry.runtime.codec.Fingerprint;

/**
 * One step's view of what this worker has proved about positions. A look into the large table
 * misses every cache, and costs more than a small search. So it is used only at plies whose
 * searches have lately been large, and a table that fits in the cache holds the rest.
 */
final class Scores {
  private static final int LARGE_VISITS = 32;

  /** A look for each of a position's moves seldom hits, so it needs a larger search to pay. */
  private static final int HUGE_VISITS = 200;

  /** A proof this large is kept for {@link Adviser}, however little of it was new. */
  private static final long LARGE_FUEL = 1 << 17;

  /** So much fuel counts as a visit, so that a few slow visits make a search large too. */
  private static final long FUEL_PER_VISIT = LARGE_FUEL / LARGE_VISITS;

  /** The average at a ply is a sum over about so many of its latest searches. */
  private static final int AVERAGED = 16;

  /** Cores that shared one would keep taking its lines from each other's caches. */
  private static final ThreadLocal<Table> SMALL = ThreadLocal.withInitial(() -> new Table(false));

  // What was found last: bounds on the score, the move that gets the lower one, and how many plies
  // and about how much fuel their proof takes.
  int least;
  int most;
  int refutation;
  int height;
  long fuel;

  // The fingerprint of the position that was named last.
  long high;
  long low;

  private final Table.Cursor small;
  private final Table.Cursor large;
  private final Fingerprint print;

  /** By what a failure is worth to the position's player, from a loss to a win. */
  private final Fingerprint.Scope[] scopes = new Fingerprint.Scope[3];

  private final int bias;
  private final int[] visits = new int[Visit.MAX_PLIES + 3];

  /**
   * A probe's {@code bias} makes another game of it, with entries of its own. So does being light.
   */
  Scores(SearchStep step, int bias) {
    small = SMALL.get().cursor();
    large = step.memory.tables().large().cursor();
    print = step.calls.print;
    Hash game = step.name();
    long light = step.task.getProbe().getLight() ? 1 : 0;
    Arrays.setAll(scopes, i -> print.scope(Fingerprint.Use.POSITION, game.a(), game.b(), i, light));
    this.bias = bias;
    expectLarge();
  }

  /** Precedes a search elsewhere in the game, whose plies may be of any size. */
  void expectLarge() {
    Arrays.fill(visits, AVERAGED * HUGE_VISITS);
  }

  boolean isLarge(int ply) {
    return visits[ply] >= AVERAGED * LARGE_VISITS;
  }

  boolean isHuge(int ply) {
    return visits[ply] >= AVERAGED * HUGE_VISITS;
  }

  /** What a position that fails is to its own player, who needs more than that number. */
  int worthOfFailure(int above) {
    return above >= 0 ? bias : -bias;
  }

  void name(Object position, int above) {
    print.takeNode(position, scopes[worthOfFailure(above) + 1]);
    high = print.high;
    low = print.low;
  }

  /** Looks for the position that was named last, and if {@code far} in the large table too. */
  boolean find(int ply, boolean far) {
    return find(high, low, ply, far);
  }

  boolean find(long high, long low, int ply, boolean far) {
    Table.Cursor found =
        small.find(high, low) ? small : far && large.find(high, low) ? large : null;
    if (found == null || ply + found.height > Visit.MAX_PLIES) {
      return false;
    }
    least = (int) (found.value >> Integer.SIZE);
    most = (int) found.value;
    refutation = found.kind - 1;
    height = found.height;
    fuel = 1L << Math.min(found.effort, 40) >> 1;
    return true;
  }

  /** Whether a position with no moves is worth an entry. */
  static boolean isSlow(long fuel) {
    return fuel > LARGE_FUEL;
  }

  /** Keeps what the fields hold, which took so many visits and so much fuel here and now. */
  void put(long high, long low, int ply, long newVisits, long newFuel) {
    long work = Math.max(newVisits, newFuel / FUEL_PER_VISIT);
    visits[ply] += (int) Math.min(work, 32 * LARGE_VISITS) - visits[ply] / AVERAGED;
    long bounds = ((long) least << Integer.SIZE) | Integer.toUnsignedLong(most);
    small.replace(high, low, bounds, refutation + 1, height, fuel);
    if (work >= LARGE_VISITS || fuel > LARGE_FUEL) {
      large.put(high, low, bounds, refutation + 1, height, fuel);
    }
  }
}
