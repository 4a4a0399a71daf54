package quarry.runtime.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import quarry.runtime.codec.Fingerprint;

/**
 * Walks the top of a proof, and lists its leaves. If they hold, so does what it starts from,
 * whatever the choices were. A position that it has finished is not walked again, which is what a
 * checker's own table could not give it.
 */
final class Plan {
  static final int LEAF = 0;
  static final int ALL_MOVES = 1;

  /** Any other choice is the move that refutes, plus this. */
  static final int FIRST_MOVE = 2;

  static final int MAX_CHOICES = 400_000;

  /** What a walk gives in place of its height. */
  private static final int INVALID = -1;

  /** Says how to prove that a position's score is above a number, or is not. */
  interface Chooser {
    int choose(Object position, int above, boolean isAbove, int ply);

    /** May prefer another refutation among the moves, such as one that {@link Plan#has}. */
    default int prefer(int choice, Object[] moves, int above) {
      return choice;
    }

    /** The position that it was last asked about is a leaf. */
    default void leaf(int ply) {}
  }

  private record Question(long high, long low, int above, boolean isAbove) {}

  final List<Integer> choices = new ArrayList<>();

  /** Each as its moves from the start, in the order of the walk. */
  final List<int[]> leaves = new ArrayList<>();

  private final Visit visit;
  private final Calls calls;
  private final Fingerprint.Scope scope;
  private final BooleanSupplier givesUp;
  private final Map<Question, Integer> heights = new HashMap<>();
  private final int[] line = new int[Guessing.MAX_PLIES + 1];

  Plan(SearchStep step, Visit visit, BooleanSupplier givesUp) {
    this.visit = visit;
    this.givesUp = givesUp;
    calls = step.calls;
    scope = calls.print.scope(Fingerprint.Use.POSITION);
  }

  /** Says whether the choices make a proof. {@code moves} lead from the start to the position. */
  boolean prove(Object position, int[] moves, int above, boolean isAbove, Chooser chooser) {
    System.arraycopy(moves, 0, line, 0, moves.length);
    return walk(position, above, isAbove, moves.length, chooser) != INVALID;
  }

  boolean has(Object position, int above, boolean isAbove) {
    return heights.containsKey(question(position, above, isAbove));
  }

  /** Gives the most plies down to a leaf. No leaf may lie deeper than a team searches. */
  private int walk(Object position, int above, boolean isAbove, int ply, Chooser chooser) {
    if (ply > Guessing.MAX_PLIES || !visit.bounds(position) || givesUp.getAsBoolean()) {
      return INVALID;
    } else if (isAbove ? visit.least > above : visit.most <= above) {
      return 0;
    }
    boolean isRefuted = visit.least > above || visit.most <= above;
    Question question = question(position, above, isAbove);
    Integer known = heights.get(question);
    if (known != null) {
      return ply + known > Guessing.MAX_PLIES ? INVALID : known;
    } else if (choices.size() == MAX_CHOICES) {
      return INVALID;
    }
    int choice = chooser.choose(position, above, isAbove, ply);
    int height = 0;
    if (choice != LEAF && !visit.moves(position)) {
      return INVALID;
    }
    Object[] moves = visit.moves;
    choice = choice >= FIRST_MOVE ? chooser.prefer(choice, moves, above) : choice;
    choices.add(choice);
    // What proves nothing is left to a search, which finds out who is wrong.
    if (isRefuted
        || moves.length == 0
        || (isAbove
            ? choice < FIRST_MOVE || choice - FIRST_MOVE >= moves.length
            : choice != ALL_MOVES)) {
      leaves.add(Arrays.copyOf(line, ply));
      chooser.leaf(ply);
    } else {
      int end = isAbove ? choice - FIRST_MOVE + 1 : moves.length;
      for (int move = isAbove ? end - 1 : 0; move < end; move++) {
        line[ply] = move;
        int below = walk(moves[move], -above - 1, !isAbove, ply + 1, chooser);
        if (below == INVALID) {
          return INVALID;
        }
        height = Math.max(height, below + 1);
      }
    }
    heights.put(question, height);
    return height;
  }

  private Question question(Object position, int above, boolean isAbove) {
    calls.print.takeNode(position, scope);
    return new Question(calls.print.high, calls.print.low, above, isAbove);
  }
}
