import quarry.api.*;

/** Runs only if the counter's class is marked per-task. */
public record Tickets(int divisor) implements Task<Integer> {
  static class Counter {
    static int last;
  }

  public Step<Integer> run() {
    return Step.done(++Counter.last).then(one -> Step.done((one + ++Counter.last) / divisor));
  }
}
