import java.util.*;
import quarry.api.*;

/** Counts the orders of a set of bits. Each subset plays a tiny game first, so the table is wide and shallow. */
public record Subsets(int bits) implements SharedTask<Long> {
  record Over() implements Minimax<Integer> {
    public List<Integer> moves(Integer at) {
      return List.of();
    }

    public int score(Integer at) {
      return 1;
    }
  }

  public Step<Long> run() {
    if (bits == 0) return Step.done(1L);
    List<Subsets> smaller = new ArrayList<>();
    for (int rest = bits; rest != 0; rest &= rest - 1) smaller.add(new Subsets(bits ^ Integer.lowestOneBit(rest)));
    return Step.score(new Over(), bits)
        .then(_ -> Step.all(smaller))
        .then(orders -> Step.done(orders.stream().mapToLong(Long::longValue).sum()));
  }
}
