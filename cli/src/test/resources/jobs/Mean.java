import quarry.api.Step;
import quarry.api.Task;

/** The mean of n squares, but for a bug in its last join. */
public record Mean(int n) implements Task<Long> {
  record Square(long i) implements Task<Long> {
    public Step<Long> run() {
      return Step.done((long) i * i);
    }
  }

  public Step<Long> run() {
    return Step.all(n, Square::new)
        .then(values -> Step.done(values.stream().mapToLong(it -> it).sum() / 0));
  }
}
