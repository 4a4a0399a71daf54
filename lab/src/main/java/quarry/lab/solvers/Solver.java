package quarry.lab.solvers;

import java.util.List;
import java.util.Optional;

/**
 * A search example as its author would write it without the runtime. On one thread it is the
 * yardstick for goodput. On several it is the form in which the author owns the search: each thread
 * stands for a worker with a scratch table that outlives its tasks, and is handed the bound.
 * Nothing is metered, copied, sent or checked, so no grid could do better with that form.
 */
public interface Solver {
  /** It forks tasks if it is called in a {@code ForkJoinPool}, and {@code forks}. */
  long solve(boolean forks);

  static Optional<Solver> of(String example, List<String> args) {
    return Optional.ofNullable(
        switch (example) {
          case "Tsp" -> new Tours(number(args, 0), Long.parseLong(args.get(1)));
          case "Score" -> new Scores(new Board(number(args, 0), number(args, 1)), args.get(2));
          case "Perft" -> new Games(number(args, 0));
          default -> null;
        });
  }

  private static int number(List<String> args, int index) {
    return Integer.parseInt(args.get(index));
  }
}
