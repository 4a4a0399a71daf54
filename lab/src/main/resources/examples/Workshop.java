import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import quarry.api.BranchAndBound;
import quarry.api.Step;
import quarry.api.Task;

/**
 * The shortest time in which random parts can pass through a row of machines, all in one order: the
 * flow shop. Its nodes hold arrays, and it starts with no bound.
 */
public record Workshop(int parts, int machines, long seed) implements Task<Integer> {
  @Override
  public Step<Integer> run() {
    return Step.minimum(shop(), new Plan(new boolean[parts], new int[machines], 0))
        .then(best -> Step.done((int) best.orElseThrow().cost()));
  }

  /** The sequential program. */
  public int plain() {
    return shop().search(new boolean[parts], new int[parts + 1][machines], 0, Integer.MAX_VALUE);
  }

  private Shop shop() {
    Random random = new Random(seed);
    int[][] minutes = new int[parts][machines];
    int[][] after = new int[parts][machines];
    for (int part = 0; part < parts; part++) {
      for (int machine = machines - 1, sum = 0; machine >= 0; machine--) {
        after[part][machine] = sum;
        minutes[part][machine] = 1 + random.nextInt(99);
        sum += minutes[part][machine];
      }
    }
    return new Shop(minutes, after);
  }

  /** Which parts have been started, and when each machine is done with them. */
  record Plan(boolean[] started, int[] free, int count) {}

  /** {@code after} is the time that a part needs on the machines after one. */
  record Shop(int[][] minutes, int[][] after) implements BranchAndBound<Plan> {
    @Override
    public boolean isSolution(Plan plan) {
      return plan.count == minutes.length;
    }

    @Override
    public double bound(Plan plan) {
      return bound(plan.started, plan.free);
    }

    @Override
    public List<Plan> branches(Plan plan) {
      List<Plan> plans = new ArrayList<>();
      for (int part = 0; part < minutes.length; part++) {
        if (!plan.started[part]) {
          Plan next = new Plan(plan.started.clone(), new int[plan.free.length], plan.count + 1);
          next.started[part] = true;
          start(part, plan.free, next.free);
          plans.add(next);
        }
      }
      return plans;
    }

    int search(boolean[] started, int[][] free, int count, int best) {
      int bound = bound(started, free[count]);
      if (bound >= best || count == minutes.length) {
        return Math.min(bound, best);
      }
      for (int part = 0; part < minutes.length; part++) {
        if (!started[part]) {
          started[part] = true;
          start(part, free[count], free[count + 1]);
          best = search(started, free, count + 1, best);
          started[part] = false;
        }
      }
      return best;
    }

    private void start(int part, int[] free, int[] next) {
      for (int machine = 0, time = 0; machine < free.length; machine++) {
        time = Math.max(time, free[machine]) + minutes[part][machine];
        next[machine] = time;
      }
    }

    /** Each machine has all the other parts to do, and its last one must then leave the shop. */
    private int bound(boolean[] started, int[] free) {
      int bound = 0;
      for (int machine = 0; machine < free.length; machine++) {
        int busy = 0;
        int last = Integer.MAX_VALUE;
        for (int part = 0; part < minutes.length; part++) {
          if (!started[part]) {
            busy += minutes[part][machine];
            last = Math.min(last, after[part][machine]);
          }
        }
        bound = Math.max(bound, free[machine] + (busy == 0 ? 0 : busy + last));
      }
      return bound;
    }
  }
}
