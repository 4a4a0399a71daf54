import java.util.List;
import quarry.api.*;

/** A join of which one part never ends, and one throws. Each value has so many characters. */
public record Points(int count, int endless, int bad, int chars) implements Task<List<String>> {
  public Step<List<String>> run() {
    return Step.all(count, i -> new Point(i, i == endless, i == bad, chars));
  }

  record Point(int i, boolean isEndless, boolean isBad, int chars) implements Task<String> {
    public Step<String> run() {
      double x = 0.4;
      while (isEndless && x < 2) x = 3.9 * x * (1 - x);
      if (isBad) throw new ArithmeticException("diverged");
      return Step.done(i + "x".repeat(chars));
    }
  }
}
