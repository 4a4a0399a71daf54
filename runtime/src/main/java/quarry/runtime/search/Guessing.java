package quarry.runtime.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import quarry.api.Minimax;
import quarry.runtime.codec.Fingerprint;
import quarry.wire.TeamNote;

/**
 * Alpha-beta with a null window that believes its team. Its answers are not signed, so it needs no
 * repeatable cut, and it leaves failures and cycles to {@link Probing}: it is then stuck. What
 * rests on no claim is proved, and goes into the {@link Scores}, where this worker's proofs will
 * find it.
 */
final class Guessing {
  /** A team searches no longer line. */
  static final int MAX_PLIES = 250;

  static final int STOPPED = Integer.MIN_VALUE;

  /** With dearer visits, the captain's own would hold up the team. */
  private static final long MAX_FUEL_PER_VISIT = 1 << 17;

  /** A few milliseconds. An average over less says nothing. */
  private static final long SAMPLE_FUEL = 1 << 28;

  private static final long LEAST_CLAIMED_FUEL = Hearsay.fuelOf(Claims.FIRST_EFFORT);

  /** Where a ply's searches have lately been smaller, a claim is too rare to look for. */
  private static final long HEAVY_FUEL = LEAST_CLAIMED_FUEL / 64;

  /** The height of a claim, and so the least of whatever rests on one. No proof is that high. */
  private static final int TOLD = 1 << 20;

  /** An average is a sum over about so many of the latest searches. */
  private static final int AVERAGED = 16;

  /** A line ends at the last position that has had one part in so many of the search. */
  private static final int LINE_PARTS = 4;

  final Visit visit;

  /** Whether the rules have failed, or were too slow, or a line was too long. */
  boolean isStuck;

  /** Whether a doubted claim has turned out false. */
  boolean hasRefuted;

  private final Team team;
  private final Calls calls;
  private final Timer timer;
  private final Fingerprint print;
  private final Fingerprint.Scope scope;
  private final Scores scores;
  private final long[] weightAt = new long[MAX_PLIES + 2];
  private final long[] fuelAt = new long[MAX_PLIES + 2];

  // Of the positions under way: their moves, the one at hand, the one that went first, and the fuel
  // before them.
  private final Object[][] movesAt = new Object[MAX_PLIES + 2][];
  private final int[] moveAt = new int[MAX_PLIES + 2];
  private final int[] advisedAt = new int[MAX_PLIES + 2];
  private final long[] openedAt = new long[MAX_PLIES + 2];

  private Hearsay hearsay;
  private BooleanSupplier stops = () -> false;
  private Set<Long> doubted = Set.of();
  private int term;
  private int claimEffort;
  private int firstPly;
  private int stoppedPly;

  // Of the latest search: the fuel that it stands for, how many plies its proof takes, and the move
  // that gave its lower bound.
  private long weight;
  private int height;
  private int refutation;

  /** What the entries that were used stand for. Each counts half, since their proofs overlap. */
  private long borrowed;

  Guessing(SearchStep step, Minimax<Object> game, Team team, Timer timer) {
    this.team = team;
    this.timer = timer;
    calls = step.calls;
    visit = new Visit(game, step);
    print = calls.printWith(team.secret);
    scope = print.scope(Fingerprint.Use.POSITION);
    scores = new Scores(step, 0);
    hearsay = team.hearsay();
  }

  /** The same for all of the team. */
  long keyOf(Object position) {
    print.takeNode(position, scope);
    return print.low;
  }

  /** Precedes searches. The claims about the {@code doubted} keys are only advice to them. */
  void begin(int inTerm, Set<Long> doubtedKeys, BooleanSupplier stopsWhen) {
    term = inTerm;
    doubted = doubtedKeys.isEmpty() ? Set.of() : new HashSet<>(doubtedKeys);
    stops = stopsWhen;
    hearsay = team.hearsay();
    claimEffort = team.effort();
    isStuck = false;
    hasRefuted = false;
    scores.expectLarge();
    Arrays.fill(weightAt, AVERAGED * LEAST_CLAIMED_FUEL);
    Arrays.fill(fuelAt, AVERAGED * Hearsay.fuelOf(claimEffort));
  }

  /** Claims the answer for each position that it finishes, and says where it stopped. */
  TeamNote.Report.Builder run(List<Object> positions, int above, int ply) {
    TeamNote.Report.Builder report = TeamNote.Report.newBuilder();
    long startFuel = calls.fuel;
    for (int i = 0; i < positions.size(); i++) {
      long fuelBefore = calls.fuel;
      int bound = answer(positions.get(i), above, ply);
      report.setPosition(i);
      if (bound == STOPPED && !isStuck && 8 * (calls.fuel - fuelBefore) > calls.fuel - startFuel) {
        report.addAllLine(line(above, ply));
      }
      if (bound <= above) {
        break;
      }
    }
    return report.setIsStuck(isStuck);
  }

  /** Gives a bound that decides the question, and claims it however small it is. */
  int answer(Object position, int above, int ply) {
    firstPly = ply;
    int bound = search(position, above, ply);
    if (bound != STOPPED) {
      int move = bound > above ? refutation : Ply.NONE;
      team.tell(term, new Claim(keyOf(position), bound > above, bound, move, effortOf(weight), 0));
    }
    return bound;
  }

  /** The moves down to where most work is left. It claims those beside them that are done. */
  private List<Integer> line(int above, int ply) {
    record Done(Object position, int above, int ply) {}
    List<Integer> line = new ArrayList<>();
    List<Done> done = new ArrayList<>();
    long leastFuel = (calls.fuel - openedAt[ply]) / LINE_PARTS;
    for (int at = ply; at <= stoppedPly && calls.fuel - openedAt[at] >= leastFuel; at++) {
      above = -above - 1;
      line.add(moveAt[at]);
      for (int move = 0; move < movesAt[at].length && moveAt[at] != advisedAt[at]; move++) {
        if (move < moveAt[at] || move == advisedAt[at]) {
          done.add(new Done(movesAt[at][move], above, at + 1));
        }
      }
    }
    // The table has them, unless it has just lost one.
    long limit = calls.fuel + leastFuel;
    stops = () -> calls.fuel > limit;
    done.forEach(it -> answer(it.position, it.above, it.ply));
    return line;
  }

  private int search(Object position, int above, int ply) {
    long fuelBefore = calls.fuel;
    long visitsBefore = calls.visits;
    weight = 0;
    height = 0;
    refutation = Ply.NONE;
    if (ply > MAX_PLIES || !visit.bounds(position)) {
      return stuck();
    }
    int least = visit.least;
    int most = visit.most;
    if (least > above || most <= above) {
      return least > above ? least : most;
    }
    boolean isLarge = scores.isLarge(ply) || ply <= firstPly + 1;
    boolean isHeavy = isHeavy(ply);
    // The move that has refuted before, if only for a lower number, goes first.
    int advised = Ply.NONE;
    int knownMove = Ply.NONE;
    int knownHeight = 0;
    long knownWeight = 0;
    scores.name(position, above);
    long high = scores.high;
    long low = scores.low;
    if (scores.find(ply, isLarge)) {
      boolean decides = scores.least > above || scores.most <= above;
      if (scores.fuel >= LEAST_CLAIMED_FUEL) {
        // The captain may lack the claims below it, which a plan needs.
        isHeavy = true;
        knownWeight = decides ? scores.fuel : 0;
      } else if (decides) {
        refutation = scores.refutation;
        borrow(scores.fuel, scores.height);
        return scores.least > above ? scores.least : scores.most;
      } else {
        least = scores.least;
        most = scores.most;
        knownMove = scores.refutation;
        knownHeight = scores.height;
      }
      advised = scores.refutation;
    }
    long key = isHeavy ? keyOf(position) : 0;
    int doubtedSide = 0;
    if (isHeavy && hearsay.find(key)) {
      if (hearsay.decides(above) && isBelieved(key)) {
        refutation = hearsay.move;
        borrow(Hearsay.fuelOf(hearsay.effort), TOLD);
        return hearsay.least > above ? hearsay.least : hearsay.most;
      } else if (hearsay.decides(above)) {
        knownWeight = Hearsay.fuelOf(hearsay.effort);
        doubtedSide = hearsay.term != term ? 0 : hearsay.least > above ? 1 : -1;
      }
      advised = hearsay.move == Ply.NONE ? advised : hearsay.move;
    }
    long borrowedBefore = borrowed;
    if (!visit.moves(position)) {
      return stuck();
    }
    Object[] moves = visit.moves;
    if (moves.length == 0) {
      height = knownHeight;
      return Math.clamp(visit.score, least, most);
    }
    int bound =
        isLarge && (knownWeight == 0 || advised == Ply.NONE) && moves.length > 1
            ? knownRefutation(moves, above, ply)
            : STOPPED;
    if (bound == STOPPED) {
      openedAt[ply] = fuelBefore;
      bound = searchMoves(moves, above, ply, advised < moves.length ? advised : Ply.NONE);
    }
    if (bound == STOPPED) {
      return STOPPED;
    }
    bound = Math.clamp(bound, least, most);
    boolean isLower = bound > above;
    long fuel = calls.fuel - fuelBefore;
    height = Math.max(height + 1, knownHeight);
    weight = Math.max(Math.max(weight, knownWeight), fuel + borrowed - borrowedBefore);
    fuelAt[ply] += fuel - fuelAt[ply] / AVERAGED;
    weightAt[ply] += Math.min(weight, LEAST_CLAIMED_FUEL) - weightAt[ply] / AVERAGED;
    if (height < TOLD) {
      scores.least = isLower ? bound : least;
      scores.most = isLower ? most : bound;
      scores.refutation = isLower ? refutation : knownMove;
      scores.height = height;
      scores.fuel = weight;
      scores.put(high, low, ply, calls.visits - visitsBefore, fuel);
    }
    if (weight >= LEAST_CLAIMED_FUEL) {
      key = isHeavy ? key : keyOf(position);
      Claim claim = new Claim(key, isLower, bound, refutation, effortOf(weight), effortOf(fuel));
      hearsay.put(claim, term);
      if (claim.effort() >= claimEffort) {
        team.tell(term, claim);
      }
    }
    if (doubtedSide != 0) {
      doubted.remove(key);
      hasRefuted |= isLower != (doubtedSide > 0);
    }
    return bound;
  }

  /** Whether claims are looked for at that ply. */
  private boolean isHeavy(int ply) {
    return weightAt[ply] >= AVERAGED * HEAVY_FUEL || ply <= firstPly + 1;
  }

  /** The bound from a move that is known to be good enough, or else {@link #STOPPED}. */
  private int knownRefutation(Object[] moves, int above, int ply) {
    boolean isHuge = scores.isHuge(ply) || ply <= firstPly + 1;
    boolean isHeavy = isHuge && isHeavy(ply + 1);
    for (int move = 0; move < moves.length; move++) {
      scores.name(moves[move], -above - 1);
      int bound = STOPPED;
      if (scores.find(ply + 1, isHuge)
          && -scores.most > above
          && scores.fuel < LEAST_CLAIMED_FUEL) {
        borrow(scores.fuel, scores.height);
        bound = -scores.most;
      } else if (isHeavy) {
        long key = keyOf(moves[move]);
        if (hearsay.find(key) && -hearsay.most > above && isBelieved(key)) {
          borrow(Hearsay.fuelOf(hearsay.effort), TOLD);
          bound = -hearsay.most;
        }
      }
      if (bound != STOPPED) {
        // One who lacks that entry would search the earlier moves.
        weight = Math.max(weight, move == 0 ? 0 : fuelAt[ply] / AVERAGED);
        refutation = move;
        return bound;
      }
    }
    return STOPPED;
  }

  private int searchMoves(Object[] moves, int above, int ply, int advised) {
    movesAt[ply] = moves;
    advisedAt[ply] = advised;
    int best = -Visit.BEYOND;
    long heaviest = 0;
    int highest = 0;
    for (int turn = advised == Ply.NONE ? 0 : -1; turn < moves.length; turn++) {
      if (turn == advised && turn >= 0) {
        continue;
      }
      int move = turn < 0 ? advised : turn;
      moveAt[ply] = move;
      if (timer.ticks() && mustStop()) {
        stoppedPly = ply;
        return STOPPED;
      }
      int reply = search(moves[move], -above - 1, ply + 1);
      if (reply == STOPPED) {
        return STOPPED;
      } else if (-reply > above) {
        refutation = move;
        return -reply;
      }
      best = Math.max(best, -reply);
      heaviest = Math.max(heaviest, weight);
      highest = Math.max(highest, height);
    }
    height = highest;
    weight = heaviest;
    refutation = Ply.NONE;
    return best;
  }

  private boolean mustStop() {
    isStuck |= calls.fuel > SAMPLE_FUEL && calls.fuel / calls.visits > MAX_FUEL_PER_VISIT;
    return isStuck || hasRefuted || team.term() != term || stops.getAsBoolean();
  }

  /** Of the entry that was found last. */
  private boolean isBelieved(long key) {
    return hearsay.term == term && (doubted.isEmpty() || !doubted.contains(key));
  }

  private void borrow(long fuel, int plies) {
    weight = fuel;
    height = plies;
    borrowed += weight / 2;
  }

  private int stuck() {
    isStuck = true;
    return STOPPED;
  }

  private static int effortOf(long fuel) {
    return Math.min(Table.effortOf(fuel), Claim.MAX_EFFORT);
  }
}
