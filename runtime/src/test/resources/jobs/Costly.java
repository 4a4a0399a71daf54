import java.util.*;
import quarry.api.*;

/** Cycles and a chain of 60,000 states, which together take more fuel than a check may otherwise use. */
public record Costly(String shape) implements Task<Object> {
  static final int SIZE = 60_000, START = -2, WON = -1;

  /** Some 6 million fuel in little time, since looking for a comma is charged for each character. */
  static void work() {
    String text = "x".repeat(10_000);
    for (int i = 0; i < 30; i++) text.split(",");
  }

  /** Up and down a binary tree. */
  static List<Integer> beside(int at) {
    work();
    return 2 * at + 2 < SIZE ? List.of((at - 1) / 2, 2 * at + 1, 2 * at + 2) : List.of((at - 1) / 2);
  }

  record Tree(int at, int extra) implements SharedTask<Boolean> {
    public Step<Boolean> run() {
      for (int i = 0; i < extra; i++) work();
      List<Tree> next = new ArrayList<>();
      for (int to : beside(at)) next.add(new Tree(to, extra));
      return at == 32_766 ? Step.done(true) : Step.any(next);
    }
  }

  record Ring(int at) implements SharedTask<Boolean> {
    public Step<Boolean> run() {
      work();
      return Step.forward(new Ring((at + 1) % SIZE));
    }
  }

  record Chain(int at) implements SharedTask<Integer> {
    public Step<Integer> run() {
      work();
      return at == 0 ? Step.done(0) : Step.forward(new Chain(at - 1)).then(below -> Step.done(below + 1));
    }
  }

  record Drawn() implements Minimax<Integer> {
    public List<Integer> moves(Integer at) {
      return at == START ? List.of(WON, 0) : at == WON ? List.of() : beside(at);
    }

    public int score(Integer at) {
      return -1;
    }

    public int atMost(Integer at) {
      return 2;
    }
  }

  public Step<Object> run() {
    Step<?> step =
        switch (shape) {
          case "tree" -> Step.forward(new Tree(0, 0));
          case "huge" -> Step.forward(new Tree(0, 9));
          case "vast" -> Step.forward(new Tree(0, 19));
          case "ring" -> Step.forward(new Ring(0));
          case "chain" -> Step.forward(new Chain(SIZE));
          default -> Step.score(new Drawn(), START);
        };
    return step.then(value -> Step.done(value));
  }
}
