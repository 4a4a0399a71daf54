package quarry.runtime.search;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses a {@link Plan} from a captain's claims, and notes on whose word each leaf rests. */
final class Planner implements Plan.Chooser {
  final List<@Nullable Hand> sources = new ArrayList<>();

  private final Claims claims;
  private final Guessing guessing;
  private final Plan plan;
  private final int effort;
  private final @Nullable Hand[] finders = new Hand[Guessing.MAX_PLIES + 1];

  /** A claim of less {@code effort} is a leaf. */
  Planner(Claims claims, Guessing guessing, Plan plan, int effort) {
    this.claims = claims;
    this.guessing = guessing;
    this.plan = plan;
    this.effort = effort;
  }

  @Override
  public int choose(Object position, int above, boolean isAbove, int ply) {
    Claims.Told told = claims.find(guessing.keyOf(position), above, isAbove);
    if (told == null) {
      finders[ply] = ply == 0 ? null : finders[ply - 1];
      return Plan.LEAF;
    }
    finders[ply] = told.finder();
    Claim claim = told.claim();
    if (claim.effort() < effort || ply == Guessing.MAX_PLIES) {
      return Plan.LEAF;
    }
    return !isAbove
        ? Plan.ALL_MOVES
        : claim.move() < 0 ? Plan.LEAF : Plan.FIRST_MOVE + claim.move();
  }

  /** A move that the proof has already is free. */
  @Override
  public int prefer(int choice, Object[] moves, int above) {
    for (int move = 0; move < moves.length; move++) {
      if (plan.has(moves[move], -above - 1, false)) {
        return Plan.FIRST_MOVE + move;
      }
    }
    return choice;
  }

  @Override
  public void leaf(int ply) {
    sources.add(finders[ply]);
  }
}
