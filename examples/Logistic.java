import quarry.api.Step;
import quarry.api.Task;

/** One point of a sweep: the mean of the logistic map's orbit. It diverges at rates over 4. */
public record Logistic(double rate, long steps) implements Task<Double> {
  public Step<Double> run() {
    double x = 0.5;
    double sum = 0;
    for (long i = 0; i < steps; i++) {
      x = rate * x * (1 - x);
      sum += x;
    }
    if (!Double.isFinite(sum)) throw new ArithmeticException("diverged");
    return Step.done(sum / steps);
  }
}
