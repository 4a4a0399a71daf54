import java.util.ArrayList;
import java.util.List;
import quarry.api.SharedTask;
import quarry.api.Step;
import quarry.api.Task;

/** Counts the games of Connect Four that have so many moves. Many of them reach one position. */
public record Perft(int depth) implements Task<Long> {
  private static final int WIDTH = 7;

  /** A column has one bit for each cell, and a spare one. */
  private static final int COLUMN = 7;

  private static final long BOTTOM = 0x40810204081L;
  private static final long BOARD = BOTTOM * 63;

  /** Counting this many moves is quicker than looking the count up. */
  private static final int FEW_MOVES = 3;

  @Override
  public Step<Long> run() {
    if (depth < 0) {
      throw new IllegalArgumentException("the depth must not be negative");
    }
    return Step.forward(new Games(0, 0, depth));
  }

  record Games(long own, long taken, int moves) implements SharedTask<Long> {
    @Override
    public Step<Long> run() {
      if (moves <= FEW_MOVES) {
        return Step.done(count(own, taken, moves));
      }
      List<Games> next = new ArrayList<>(WIDTH);
      for (long cells = open(own, taken); cells != 0; cells &= cells - 1) {
        next.add(new Games(own ^ taken, taken | Long.lowestOneBit(cells), moves - 1));
      }
      return Step.all(next).then(Games::sum);
    }

    private static Step<Long> sum(List<Long> counts) {
      long sum = 0;
      for (long count : counts) {
        sum += count;
      }
      return Step.done(sum);
    }
  }

  private static long count(long own, long taken, int moves) {
    if (moves == 0) {
      return 1;
    }
    long sum = 0;
    for (long cells = open(own, taken); cells != 0; cells &= cells - 1) {
      sum += moves == 1 ? 1 : count(own ^ taken, taken | Long.lowestOneBit(cells), moves - 1);
    }
    return sum;
  }

  /** The cells that can be played: none, if the other player has won. */
  private static long open(long own, long taken) {
    long other = own ^ taken;
    long fours =
        four(other, 1) | four(other, COLUMN - 1) | four(other, COLUMN) | four(other, COLUMN + 1);
    return fours != 0 ? 0 : (taken + BOTTOM) & BOARD;
  }

  private static long four(long stones, int step) {
    long pairs = stones & stones >> step;
    return pairs & pairs >> 2 * step;
  }
}
