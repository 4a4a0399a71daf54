import java.util.ArrayList;
import java.util.List;
import quarry.api.Slot;
import quarry.api.Step;
import quarry.api.Task;

/** Seven shapes of job, whose cells each take about so many turns. jobs.py has their answers. */
public record Shapes(String shape, int width, int rows, long turns, long seed)
    implements Task<Long> {
  /** Each shape has another here, so that no two have the same code. */
  static long salt() {
    return 0L;
  }

  public Step<Long> run() {
    long start = seed + salt();
    return switch (shape) {
      case "binary", "skewed" -> new Branch(shape.equals("skewed"), width, turns, start).run();
      case "wide", "rounds" -> round(start, width, rows, turns);
      case "heavy" -> heavy(start, width, turns);
      case "stencil", "wave" -> graph(start, shape.equals("wave"), width, rows, turns);
      default -> throw new IllegalArgumentException(shape);
    };
  }

  static Step<Long> round(long state, int width, int left, long turns) {
    if (left == 0) {
      return Step.done(state);
    }
    return Step.all(width, x -> new Cell(mix(state, x), turns))
        .then(values -> round(fold(values), width, left - 1, turns));
  }

  /** A cell takes twice as long for each two trailing zeros of its seed, up to 32 times. */
  static Step<Long> heavy(long state, int width, long turns) {
    return Step.all(
            width,
            x -> {
              long seed = mix(state, x);
              return new Cell(seed, turns << Math.min(5, Long.numberOfTrailingZeros(seed) / 2));
            })
        .then(values -> Step.done(fold(values)));
  }

  /** A stencil's cell needs three of the row before. A wave's needs those above and to its left. */
  static Step<Long> graph(long state, boolean wave, int width, int rows, long turns) {
    List<Step<Long>> row = new ArrayList<>();
    for (int x = 0; x < width; x++) {
      row.add(Step.done(mix(state, x)));
    }
    for (int t = 0; t < rows; t++) {
      List<Step<Long>> next = new ArrayList<>();
      for (int x = 0; x < width; x++) {
        List<Step<Long>> inputs =
            !wave
                ? List.of(row.get((x + width - 1) % width), row.get(x), row.get((x + 1) % width))
                : x == 0 ? List.of(row.get(x)) : List.of(row.get(x), next.get(x - 1));
        long place = (long) t * width + x;
        Slot<Long> slot = new Slot<>(t + "," + x);
        Step.allOf(inputs)
            .then(values -> Step.forward(new Cell(mix(fold(values), place), turns)))
            .to(slot);
        next.add(slot);
      }
      row = next;
    }
    return Step.allOf(row).then(values -> Step.done(fold(values)));
  }

  static long mix(long a, long b) {
    long x =
        (((a ^ (a >> 29)) * 6364136223846793005L + b + 1) * 1442695040888963407L) & Long.MAX_VALUE;
    return (x ^ (x >> 32)) >> 23;
  }

  static long fold(List<Long> values) {
    long total = 0;
    for (long value : values) {
      total = mix(total, value);
    }
    return total;
  }

  /** Every turn is invertible, so the state never reaches zero; the JIT cannot know that. */
  static long cell(long seed, long turns) {
    long state = seed | 1;
    for (long left = turns; left > 0; left--) {
      state = (state ^ (state >>> 29)) * 6364136223846793005L;
    }
    return state == 0 ? 0 : mix(seed, 1);
  }

  record Cell(long seed, long turns) implements Task<Long> {
    public Step<Long> run() {
      return Step.done(cell(seed, turns));
    }
  }

  record Branch(boolean skewed, int leaves, long turns, long seed) implements Task<Long> {
    public Step<Long> run() {
      if (leaves == 1) {
        return Step.done(cell(seed, turns));
      }
      int light = (int) Math.max(1, leaves * (skewed ? 2 + seed % 34 : 50) / 100);
      return Step.all(List.of(child(0, light), child(1, leaves - light)))
          .then(values -> Step.done(fold(values)));
    }

    Branch child(int index, int size) {
      return new Branch(skewed, size, turns, mix(seed, index));
    }
  }
}
