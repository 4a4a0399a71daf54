import java.util.*;
import quarry.api.*;

/** A ring of shared tasks, each of which plays a tiny game before it goes on. Only the last has a way out. */
public record Turnstiles(int size, int at) implements SharedTask<Boolean> {
  record Over() implements Minimax<Integer> {
    public List<Integer> moves(Integer at) {
      return List.of();
    }

    public int score(Integer at) {
      return 1;
    }
  }

  public Step<Boolean> run() {
    if (at == size) return Step.done(true);
    Turnstiles back = new Turnstiles(size, 0), on = new Turnstiles(size, at + 1);
    return Step.score(new Over(), at).then(_ -> Step.any(List.of(back, on)));
  }
}
