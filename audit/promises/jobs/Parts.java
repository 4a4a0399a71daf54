import java.util.*;
import quarry.api.*;

/** Jobs whose finished parts are read, and a sweep's row. answers.py has each part's value. */
public record Parts(String kind, long seed, int size, int ms) implements Task<Object> {
  public Parts {
    if (size < 1) throw new IllegalArgumentException("no size");
  }

  @SuppressWarnings("unchecked") // A further then would hide the join's own list.
  public Step<Object> run() {
    return (Step<Object>) step();
  }

  Step<?> step() {
    return switch (kind) {
      case "sweep" -> Step.forward(new Risky(seed, 7, seed % 16 == 0 ? 10 * ms : ms));
      case "lists" -> Step.all(size, i -> new Three(mix(seed, i), 0, pace(i)));
      case "twins" -> Step.all(size, i -> new Risky(mix(seed, i % 5), 0, pace(i)));
      case "steps" -> {
        List<Step<Long>> steps = new ArrayList<>();
        for (int i = 0; i < size; i++) {
          steps.add(Step.forward(new Three(mix(seed, i), 0, pace(i))).then(Parts::fold));
        }
        yield Step.allOf(steps).then(Parts::fold);
      }
      case "broken" -> Step.all(size, i -> new Risky(mix(seed, i), 30, pace(i)));
      case "unfolded" ->
          Step.all(size, i -> new Risky(mix(seed, i), 0, pace(i)))
              .then(values -> {
                throw new IllegalStateException("at " + values.size());
              });
      case "attempts" ->
          Step.all(size, i -> () -> Step.attempt(new Risky(mix(seed, i), 7, pace(i))));
      case "fits" ->
          Step.all(size, i -> () -> Step.attempt(new Fit(mix(seed, i), pace(i))));
      case "pages" -> Step.all(size, i -> new Page(mix(seed, i), pace(i)));
      case "ring" -> {
        List<Link> ring = new ArrayList<>();
        for (int i = 0; i < size; i++) ring.add(new Link(mix(seed, i)));
        for (int i = 0; i < size; i++) ring.get(i).next = ring.get((i + 1) % size);
        yield Step.all(size, i -> new Walk(ring.get(i), pace(i)));
      }
      default -> throw new IllegalArgumentException(kind);
    };
  }

  /** One part is slow, so that the job runs on while those on both sides of it are finished. */
  int pace(int index) {
    return index == size / 3 ? 20 * ms : ms;
  }

  record Leaf(long seed, int odds, int ms) implements Task<Long> {
    public Step<Long> run() {
      long value = burn(seed, ms);
      if (odds > 0 && value % odds == 0) throw new IllegalStateException("at " + value);
      return Step.done(value);
    }
  }

  record Three(long seed, int odds, int ms) implements Task<List<Long>> {
    public Step<List<Long>> run() {
      return Step.all(3, i -> new Leaf(mix(seed, i), odds, ms / 3));
    }
  }

  record Risky(long seed, int odds, int ms) implements Task<Long> {
    public Step<Long> run() {
      return Step.forward(new Three(seed, odds, ms)).then(Parts::fold);
    }
  }

  record Page(long seed, int ms) implements Task<String> {
    public Step<String> run() {
      return Step.done(String.format("%016x", burn(seed, ms)).repeat(8192));
    }
  }

  static class Choice {
    long[] best;
  }

  record Fitted(long[] low, long[] high, Choice choice) {}

  /** A plain object in its value refers to an earlier part of that value. */
  record Fit(long seed, int ms) implements Task<Fitted> {
    public Step<Fitted> run() {
      Choice choice = new Choice();
      choice.best = new long[] {burn(seed, ms)};
      return Step.done(new Fitted(choice.best, new long[] {0}, choice));
    }
  }

  static class Link {
    final long value;
    Link next;

    Link(long value) {
      this.value = value;
    }
  }

  /** Its value is right only if the cycle arrives with its identities. */
  static class Walk implements Task<Long> {
    final Link start;
    final int ms;

    Walk(Link start, int ms) {
      this.start = start;
      this.ms = ms;
    }

    public Step<Long> run() {
      List<Long> values = new ArrayList<>(List.of(burn(start.value, ms)));
      for (Link at = start.next; at != start && values.size() < 9999; at = at.next) {
        values.add(at.value);
      }
      return fold(values);
    }
  }

  static Step<Long> fold(List<Long> values) {
    long total = 7;
    for (long value : values) total = mix(total, value);
    return Step.done(total);
  }

  static long mix(long a, long b) {
    long x = (a * 1000003 + b + 1) * 0x2545F4914F6CDD1DL & Long.MAX_VALUE;
    return x ^ (x >> 31);
  }

  static long burn(long value, int ms) {
    long x = value | 1;
    for (long i = ms * 600_000L; i > 0; i--) x = (x ^ (x >>> 27)) * 0x2545F4914F6CDD1DL;
    return x == 0 ? 0 : value;
  }
}
