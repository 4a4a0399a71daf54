import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import quarry.api.CheckedTask;
import quarry.api.Slot;
import quarry.api.Step;
import quarry.api.Task;
import quarry.api.Witnessed;

/** A random job that uses every kind of step, fails here and there, and changes what it is given, now and then what it shares. */
public record Maze(long seed, int size, long[] scratch) implements Task<Long> {
  public Maze(long seed) {
    this(seed, 150, new long[2]);
  }

  @Override
  public Step<Long> run() {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    scratch[0] += seed;
    for (int spin = random.nextInt(8) == 0 ? 50_000 : 0; spin > 0; spin--) {
      scratch[1] = 31 * scratch[1] + spin;
    }
    if (size <= 1) {
      if (random.nextInt(150) == 0) {
        throw new IllegalStateException("leaf " + seed);
      }
      return Step.done(scratch[0] ^ scratch[1]);
    }
    int width = size > 40 && random.nextBoolean() ? 33 + random.nextInt(40) : random.nextInt(4) + 1;
    List<Maze> parts = new ArrayList<>();
    for (int i = 0; i < width; i++) {
      parts.add(new Maze(random.nextLong(), (size - 1) / width, random.nextInt(600) == 0 ? scratch : scratch.clone()));
    }
    Maze next = new Maze(random.nextLong(), size / 3, random.nextInt(60) == 0 ? scratch : scratch.clone());
    return switch (random.nextInt(11)) {
      case 0 -> Step.forward(parts.getFirst());
      case 1 -> Step.any(parts.stream().map(Rare::new).toList()).then(next::after);
      case 2 -> Step.first(parts.stream().map(Found::new).toList()).then(next::after);
      case 3 -> Step.all(width, parts::get).then(next::after);
      case 4 -> Step.all(List.of(new Checked(parts.getFirst()), next)).then(next::after);
      case 5 -> Step.all(parts.stream().map(Nested::new).toList()).then(next::after);
      case 6 -> Step.forward(new Plain(seed, Math.min(size, 20))).then(next::after);
      case 7, 8 -> slots(parts.getFirst(), width > 1 ? parts.getLast() : new Maze(seed, 1, new long[2]), next);
      case 9 -> {
        List<long[]> rows = List.of(new long[1], new long[random.nextBoolean() ? 1 : 900]);
        yield Step.forward(new Echo(rows, size, random.ints(300 << random.nextInt(3), 0, 9).mapToObj(n -> "" + n).toList())).then(back -> next.after(back.stream().map(row -> row[0]++).toList()));
      }
      default -> Step.all(parts).then(values -> Step.done((long) values.hashCode()));
    };
  }

  private Step<Long> after(Object input) {
    scratch[1] += input.hashCode();
    return Step.forward(this);
  }

  private static Step<Long> slots(Maze a, Maze b, Maze c) {
    Slot<List<Long>> shared = new Slot<>("shared");
    Slot<Boolean> odd = new Slot<>("odd");
    Step.all(List.of(a, b)).to(shared);
    shared.then(values -> Step.done(values.getLast() % 2 == 0)).to(odd);
    Step<Boolean> both =
        Step.allOf(List.of(odd, Step.forward(new Rare(c)))).then(bits -> Step.done(!bits.contains(false)));
    Step<Boolean> either = Step.anyOf(List.of(both, odd, Step.done(a.seed % 5 == 0)));
    return Step.both(either, shared, (bit, values) -> Step.done(values.getFirst() + (bit ? 1 : 0)));
  }

  /** Gives its rows back many times, and they must still be two. */
  record Echo(List<long[]> rows, int size, List<String> words) implements Task<List<long[]>> {
    @Override
    public Step<List<long[]>> run() {
      return size <= 1
          ? Step.done(rows)
          : Step.all(2, i -> new Echo(rows, size / 4, i == 0 ? words : words.subList(1, words.size()))).then(all -> Step.done(all.stream().flatMap(List::stream).toList()));
    }
  }

  record Rare(Maze maze) implements Task<Boolean> {
    @Override
    public Step<Boolean> run() {
      return maze.run().then(value -> Step.done(value % 7 == 0));
    }
  }

  record Found(Maze maze) implements Task<Optional<List<Long>>> {
    @Override
    public Step<Optional<List<Long>>> run() {
      return Step.forward(maze)
          .then(value -> Step.done(value % 9 == 0 ? Optional.of(List.of(value)) : Optional.empty()));
    }
  }

  record Nested(Maze maze) implements Task<List<Object>> {
    @Override
    public Step<List<Object>> run() {
      return Step.allOf(
          List.of(Step.all(List.of(maze)), Step.done(Map.of("b", 1, "a", 2)), Step.all(List.<Maze>of())));
    }
  }

  /** Immutable, so it is shared instead of copied. */
  record Plain(long seed, int size) implements Task<String> {
    @Override
    public Step<String> run() {
      return size <= 1
          ? Step.done("é" + seed % 10)
          : Step.all(List.of(new Plain(seed / 3, size / 2), new Plain(seed / 7, size / 2)))
              .then(parts -> Step.done(String.join("", parts)));
    }
  }

  record Checked(Maze maze) implements CheckedTask<Long, String> {
    @Override
    public Step<Witnessed<Long, String>> solve() {
      return Step.forward(maze).then(value -> Step.done(new Witnessed<>(value, "w")));
    }

    @Override
    public boolean check(Long value, String witness) {
      return false;
    }
  }
}
