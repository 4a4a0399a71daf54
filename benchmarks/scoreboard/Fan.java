import java.util.List;
import quarry.api.Step;
import quarry.api.Task;

/** The crowd's job: a join of leaves that each turn a generator, for about a nanosecond a turn. */
public record Fan(int leaves, long turns) implements Task<Long> {
  /** Each job of the crowd has another here, so that no two have the same code. */
  static long salt() {
    return 0L;
  }

  public Step<Long> run() {
    long each = turns;
    return Step.all(leaves, index -> new Leaf(salt() + index, each)).then(Fan::digest);
  }

  static Step<Long> digest(List<Long> values) {
    long digest = 0;
    for (long value : values) {
      digest = 31 * digest + value;
    }
    return Step.done(digest >>> 24);
  }

  record Leaf(long start, long turns) implements Task<Long> {
    public Step<Long> run() {
      long state = start;
      for (long left = turns; left > 0; left--) {
        state = state * 6364136223846793005L + 1442695040888963407L;
      }
      return Step.done(state >>> 24);
    }
  }
}
