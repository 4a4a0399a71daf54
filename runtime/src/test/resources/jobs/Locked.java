import java.util.*;
import quarry.api.*;

/** Two rooms with a door both ways. The second has a lock of 2^bits leaves, and then an exit. */
public record Locked(int bits, boolean searches, boolean open) implements Task<Boolean> {
  record Room(boolean second, Locked job) implements SharedTask<Boolean> {
    public Step<Boolean> run() {
      Room other = new Room(!second, job);
      return second
          ? Step.any(List.of(other, new Lock(job), new Exit(job.open)))
          : Step.forward(other);
    }
  }

  record Exit(boolean open) implements Task<Boolean> {
    public Step<Boolean> run() {
      return Step.done(open);
    }
  }

  record Lock(Locked job) implements Task<Boolean> {
    public Step<Boolean> run() {
      return job.searches
          ? Step.minimum(new Wide(), job.bits).then(best -> Step.done(best.isEmpty()))
          : Step.forward(new Picked(job.bits));
    }
  }

  record Wide() implements BranchAndBound<Integer> {
    public double bound(Integer bits) {
      return 0;
    }

    public boolean isSolution(Integer bits) {
      return false;
    }

    public List<Integer> branches(Integer bits) {
      return bits == 0 ? List.of() : List.of(bits - 1, bits - 1);
    }
  }

  record Picked(int bits) implements CheckedTask<Boolean, Integer> {
    public Step<Witnessed<Boolean, Integer>> solve() {
      return Step.forward(new Tree(bits)).then(n -> Step.done(new Witnessed<>(true, n)));
    }

    public boolean check(Boolean value, Integer witness) {
      return value;
    }
  }

  record Tree(int bits) implements Task<Integer> {
    public Step<Integer> run() {
      return bits == 0
          ? Step.done(1)
          : Step.all(List.of(new Tree(bits - 1), new Tree(bits - 1)))
              .then(both -> Step.done(both.get(0) + both.get(1)));
    }
  }

  public Step<Boolean> run() {
    return Step.forward(new Room(false, this));
  }
}
