import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import quarry.api.Inputs;
import quarry.api.Slot;
import quarry.api.Step;
import quarry.api.Task;

/** One small job for each rule of the engine. */
public record Cases(String name, int n) implements Task<Object> {
  @Override
  @SuppressWarnings("unchecked")
  public Step<Object> run() {
    return (Step<Object>) step();
  }

  private Step<?> step() {
    Slot<Integer> slot = new Slot<>("total");
    switch (name) {
      case "unfilled":
        return slot.then(Step::done);
      case "twice":
        Step.forward(new Leaf(1)).to(slot);
        Step.done(2).to(slot);
        return slot;
      case "cycle":
        Step<Integer> next = slot.then(value -> Step.done(value + 1));
        next.to(slot);
        return next;
      case "capture":
        Random random = new Random(1);
        return Step.forward(new Leaf(1)).then(value -> Step.done(random.nextInt()));
      case "captureSlot":
        return Step.forward(new Leaf(1)).then(value -> slot);
      case "ownList":
        return Step.done(new Numeral(new Digits()));
      case "null":
        return null;
      case "selfHolding":
        List<Object> self = new ArrayList<>();
        self.add(self);
        return Step.done(self);
      case "hugeJoin":
        return Step.allOf(java.util.Collections.nCopies(521, Step.forward(new Bytes(1 << 20))));
      case "noInput":
        return Step.done(Inputs.text("data.csv"));
      case "endless":
        while (true) {}
      case "recursion":
        return step();
      case "forwards":
        return n == 0 ? Step.forward(new Leaf(-1)) : Step.forward(new Cases(name, n - 1));
      case "divide":
        return Step.done(1 / n);
      case "anyPastFailure":
        return Step.any(List.of(new Is(-1), new Is(0), new Is(1), new Is(-2)));
      case "anyFails":
        return Step.any(List.of(new Is(0), new Is(-1), new Is(-2)));
      case "first":
        return Step.first(n, i -> () -> Step.done(i % 700 == 699 ? Optional.of(i) : Optional.empty()));
      case "firstOf":
        Step<Optional<Integer>> none = Step.done(Optional.empty());
        return Step.firstOf(List.of(none, found(n), found(-1)));
      case "needless":
        Step.forward(new Leaf(-1)).to(slot);
        return Step.anyOf(List.of(Step.forward(new Is(1)), Step.forward(new Is(-1))));
      case "listed":
        return Step.all(IntStream.range(0, n).mapToObj(Leaf::new).toList()).then(Cases::inOrder);
      case "indexed":
        return Step.all(n, Leaf::new).then(Cases::inOrder);
      case "aliasing":
        int[] cells = {0};
        return Step.all(List.of(new Bump(cells), new Bump(cells)));
      default:
        System.out.println("hello from " + name);
        return Step.done(n);
    }
  }

  private static Step<Optional<Integer>> found(int n) {
    return Step.forward(new Leaf(n)).then(value -> Step.done(Optional.of(value)));
  }

  private static Step<Boolean> inOrder(List<Integer> values) {
    return Step.done(IntStream.range(0, values.size()).allMatch(i -> values.get(i) == i) && !values.isEmpty());
  }

  record Numeral(Digits digits) {}

  static final class Digits extends ArrayList<Integer> {
    public Integer get(int index) { return index; }
    public int size() { return count; }
    int count = 10;
  }

  record Leaf(int n) implements Task<Integer> {
    @Override
    public Step<Integer> run() {
      if (n < 0) {
        throw new IllegalArgumentException("bad leaf " + n);
      }
      return Step.done(n);
    }
  }

  record Is(int n) implements Task<Boolean> {
    @Override
    public Step<Boolean> run() {
      return new Leaf(n).run().then(value -> Step.done(value > 0));
    }
  }

  record Bytes(int size) implements Task<byte[]> {
    @Override
    public Step<byte[]> run() {
      return Step.done(new byte[size]);
    }
  }

  record Bump(int[] cells) implements Task<Integer> {
    @Override
    public Step<Integer> run() {
      return Step.done(++cells[0]);
    }
  }
}
