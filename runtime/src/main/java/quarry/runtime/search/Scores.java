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
  private static final int LARGE_VISITS = Integer.getInteger("large", 32);
  static final boolean NEXT = Boolean.getBoolean("next");

  /** A look for each of a position's moves seldom hits, so it needs a larger search to pay. */
  private static final int HUGE_VISITS = Integer.getInteger("huge", 200);

  /** A proof this large is kept for {@link Adviser}, however little of it was new. */
  private static final long LARGE_FUEL = 1 << 17;

  /** So much fuel counts as a visit, so that a few slow visits make a search large too. */
  private static final long FUEL_PER_VISIT = LARGE_FUEL / LARGE_VISITS;

  /** The average at a ply is a sum over about so many of its latest searches. */
  private static final int AVERAGED = 16;

  // An entry of the small table is its key's two words, the bounds, and the notes.
  private static final int WORDS = 4;
  private static final int SMALL_WORDS = WORDS << Integer.getInteger("small", 13);

  /** Cores that shared one would keep taking its lines from each other's caches. */
  private static final ThreadLocal<long[]> SMALL =
      ThreadLocal.withInitial(() -> new long[SMALL_WORDS]);

  /** So many moves are looked up together. */
  private static final int BATCH = 16;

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

  private final long[] small = SMALL.get();
  private final long[] highs = new long[BATCH];
  private final long[] lows = new long[BATCH];
  private final Table.Cursor large;
  private final Fingerprint print;
  private final Hash salt;
  private final int bias;
  private final int[] visits = new int[Visit.MAX_PLIES + 3];

  /** A probe's {@code bias} makes another game of it, with entries of its own. */
  Scores(SearchStep step, int bias) {
    large = step.memory.tables().large().cursor();
    print = step.calls.print;
    salt = step.name();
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
    return visits[ply] >= AVERAGED * HUGE_VISITS || (NEXT && isLarge(ply + 1));
  }

  /** What a position that fails is to its own player, who needs more than that number. */
  int worthOfFailure(int above) {
    return above >= 0 ? bias : -bias;
  }

  void name(Object position, int above) {
    int worth = worthOfFailure(above);
    print.takeNode(position, salt.a() + worth, salt.b() + worth);
    high = print.high;
    low = print.low;
  }

  /** Looks for the position that was named last, and if {@code far} in the large table too. */
  boolean find(int ply, boolean far) {
    return find(high, low, ply, far);
  }

  boolean find(long high, long low, int ply, boolean far) {
    int at = (int) low & (SMALL_WORDS - WORDS);
    long bounds;
    int effort;
    if (small[at] == low && small[at + 1] == high) {
      bounds = small[at + 2];
      long notes = small[at + 3];
      refutation = (int) (notes >> Integer.SIZE);
      height = (int) notes >>> Byte.SIZE;
      effort = (byte) notes;
    } else if (far && large.find(high, low)) {
      bounds = large.value;
      refutation = large.kind - 1;
      height = large.height;
      effort = large.effort;
    } else {
      return false;
    }
    least = (int) (bounds >> Integer.SIZE);
    most = (int) bounds;
    fuel = 1L << Math.min(effort, 40) >> 1;
    return ply + height <= Visit.MAX_PLIES;
  }

  /**
   * The first move that is known to get more than the number, by a proof of less than so much fuel.
   * It then holds that move's entry.
   */
  int findRefutation(Object[] moves, int above, int ply, boolean far, long maxFuel) {
    for (int first = 0; first < moves.length; first += BATCH) {
      int count = Math.min(BATCH, moves.length - first);
      for (int i = 0; i < count; i++) {
        name(moves[first + i], -above - 1);
        highs[i] = high;
        lows[i] = low;
      }
      large.fetch(lows, far ? count : 0);
      for (int i = 0; i < count; i++) {
        if (find(highs[i], lows[i], ply + 1, far) && -most > above && fuel < maxFuel) {
          return first + i;
        }
      }
    }
    return Ply.NONE;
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
    int at = (int) low & (SMALL_WORDS - WORDS);
    small[at] = low;
    small[at + 1] = high;
    small[at + 2] = bounds;
    small[at + 3] = (long) refutation << Integer.SIZE | (long) height << Byte.SIZE | Table.effortOf(fuel);
    if (work >= LARGE_VISITS || fuel > LARGE_FUEL) {
      large.put(high, low, bounds, refutation + 1, height, fuel);
    }
  }
}
