import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import quarry.api.Step;
import quarry.api.Task;

/**
 * Leaves that in plain Java would depend on the JVM, its flags and its locale. Each does the same
 * work, burns some more fuel, and then ends as told: text, false, thrown, fault or depth.
 */
public record Quirks(String end, int leaves, long burn) implements Task<Object> {
  enum Suit { CLUBS, HEARTS, SPADES }

  public Step<Object> run() {
    List<Integer> numbers = IntStream.range(0, leaves).boxed().toList();
    // Unlike all, any cannot end at the first failure, so every leaf runs and is checked.
    return end.equals("text")
        ? Step.all(numbers.stream().map(i -> new Text(i, burn)).toList()).then(Step::done)
        : Step.any(numbers.stream().map(i -> new Leaf(end, i, burn)).toList()).then(Step::done);
  }

  record Leaf(String end, int number, long burn) implements Task<Boolean> {
    public Step<Boolean> run() {
      String text = quirks(0, burn);
      return Step.done(switch (end) {
        case "thrown" -> throw new IllegalStateException(text);
        case "fault" -> (new int[0])[text.length()] > 0;
        case "depth" -> dive(0) > 0;
        default -> false;
      });
    }
  }

  record Text(int number, long burn) implements Task<String> {
    public Step<String> run() {
      return Step.done(quirks(number, burn));
    }
  }

  static String quirks(int salt, long burn) {
    // A search of a list is charged by its length, and this one is over at once.
    for (long left = burn; left > 0; left -= 1 << 26) {
      Collections.nCopies((int) Math.min(left, 1 << 26), "").contains("");
    }
    long bits = 0;
    for (double x = 0.1 + salt; x < 30 + salt; x += 0.01) {
      double y = Math.sin(x) + Math.exp(x) * Math.log(x) + Math.pow(x, 0.3) + Math.tan(x);
      bits = 31 * bits + Double.doubleToRawLongBits(y) + Double.doubleToRawLongBits(Math.cos(x));
    }
    String fault = "";
    for (int i = 0; i < 3000; i++) {
      try {
        fault = "" + (Integer) (Object) fault;
      } catch (ClassCastException e) {
        fault = e.toString();
      }
    }
    Integer boxed = 10_000, again = 10_000;
    assert salt < 0;
    return String.join(" ", "" + bits, fault, "" + (boxed == again), "" + new Object(),
        "" + Set.of("q", "b", "z"), "" + new HashSet<>(List.of(Suit.values())),
        String.format("%,.2f %d", 1234.5, salt), "TITLE".toLowerCase(), "" + "\u00e9".getBytes().length,
        Long.toHexString(Double.doubleToRawLongBits(Math.sqrt(-1.0 - salt))));
  }

  static int dive(int depth) {
    return dive(depth + 1) + 1;
  }
}
